package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// maxPutBytes is S3's limit on one request's object or part.
	maxPutBytes = 5 << 30
	// readBytes is read at a time, so that it is still in the cache for each of its hashes.
	readBytes = 256 << 10

	// The largest document lists 10,000 parts. A tag or an attribute costs a few bytes to send and a hundred to decode.
	maxXMLBytes       = 3 << 20
	smallXMLBytes     = 32 << 10
	xmlBytesHeld      = 10 * maxXMLBytes
	xmlDecodersAtOnce = 2
	maxXMLPieces      = 120_000
	// No document of S3's that is taken here nests half as deep.
	maxXMLDepth = 16
)

// body is an object's bytes on their way in. It reports its end only if it had its length, signature and checksums.
type body struct {
	// size is upload.UnknownSize if the sender did not say.
	size, read int64
	from       io.Reader
	md5        *etagHash
	contentMD5 string
	algorithm  string
	checksum   func() string
	// end is io.EOF, or why the body was refused.
	end error
}

// newBody checks the bytes against contentMD5, and against a checksum, where those are not empty.
func newBody(from io.Reader, size int64, contentMD5, algorithm, checksum string) (*body, error) {
	b := &body{size: size, from: from, md5: newEtagHash(), contentMD5: contentMD5, algorithm: algorithm, checksum: func() string { return "" }}
	if algorithm != "" {
		summed, err := utils.NewHashReader(from, checksum, hashType(algorithm))
		if err != nil {
			return nil, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
		}
		b.from, b.checksum = summed, summed.Sum
	}
	return b, nil
}

// openBody returns the request's own. Its checksum is by the given algorithm, if the request names none.
func (r *request) openBody(algorithm string) (*body, error) {
	if r.Method == http.MethodPut && r.key != "" && r.ProtoMajor == 1 && r.ContentLength == 0 && r.Header["Content-Length"] == nil {
		return nil, s3err.GetAPIError(s3err.ErrMissingContentLength) // Whatever follows it would be left out of the object.
	}
	from, size, err := r.payload()
	if err != nil {
		return nil, err
	}
	contentMD5 := r.Header.Get("Content-Md5")
	if sum, err := base64.StdEncoding.DecodeString(contentMD5); r.Header["Content-Md5"] != nil && (err != nil || len(sum) != 16) {
		return nil, s3err.GetInvalidDigestErr(contentMD5)
	}
	given, checksum, err := r.givenChecksum()
	chunked, _ := from.(*chunks)
	switch trailer := r.Header.Get("X-Amz-Trailer"); {
	case err != nil:
		return nil, err
	case r.query.Has("uploadId") && r.Method == http.MethodPost:
		return newBody(from, size, contentMD5, "", "") // The checksum is the object's, and not this body's.
	case trailer == "":
		return newBody(from, size, contentMD5, cmp.Or(given, algorithm), checksum)
	case checksum != "":
		return nil, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
	case !strings.HasSuffix(r.Header.Get(headerPayload), "-TRAILER"):
		return nil, s3err.GetAPIError(s3err.ErrMalformedTrailer)
	}
	b, err := newBody(from, size, contentMD5, "", "")
	b.algorithm, b.checksum = strings.ToUpper(chunked.decoder.Algorithm()), chunked.decoder.Checksum
	return b, err
}

// payload returns the bytes that the request's signature covers, and their number if it is known.
func (r *request) payload() (from io.Reader, size int64, err error) {
	r.incoming = patient.Body(r.w, r.Request)
	from, size = r.incoming, r.ContentLength
	switch payload, decoded := r.Header.Get(headerPayload), r.Header.Get("X-Amz-Decoded-Content-Length"); {
	case utils.IsStreamingPayload(payload):
		from, size, err = r.decodeChunks(from)
	case decoded != "" && decoded != strconv.FormatInt(size, 10):
		// The lines around its chunks would be stored as the object's bytes.
		err = invalidArgument("a body in chunks needs a %s that begins with STREAMING-", headerPayload)
	case payload == "" || utils.IsUnsignedPaylod(payload):
	case utils.IsSpecialPayload(payload):
		err = notImplemented("%s", payload)
	case !utils.IsValidSha256PayloadHeader(payload):
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgSHA256Payload, payload)
	default:
		from, err = utils.NewHashReader(from, strings.ToLower(payload), utils.HashTypeSha256Hex)
	}
	if err == nil && size > maxPutBytes {
		err = s3err.GetEntityTooLargeErr(size, maxPutBytes)
	}
	return from, size, err
}

func (b *body) Read(buffer []byte) (n int, _ error) {
	if b.end != nil {
		return 0, b.end
	}
	n, b.end = b.from.Read(buffer[:min(len(buffer), readBytes)])
	b.md5.add(buffer[:n])
	b.read += int64(n)
	switch {
	case b.read > maxPutBytes:
		b.end = s3err.GetEntityTooLargeErr(b.read, maxPutBytes)
	case b.size != upload.UnknownSize && (b.read > b.size || b.read < b.size && errors.Is(b.end, io.EOF)):
		b.end = s3err.GetAPIError(s3err.ErrIncompleteBody)
	case errors.Is(b.end, io.EOF) && b.contentMD5 != "":
		if sum := base64.StdEncoding.EncodeToString(b.md5.sum()); sum != b.contentMD5 {
			given, _ := base64.StdEncoding.DecodeString(b.contentMD5)
			b.end = s3err.GetBadDigestErr(sum, hex.EncodeToString(given))
		}
	}
	return n, b.end
}

// Skipped makes it a upload.Content.
func (b *body) Skipped() *blockpb.Block { return nil }

// Borrow and Return make it an upload.Borrower.
func (b *body) Borrow() { b.md5.lent = true }

func (b *body) Return() <-chan struct{} {
	b.md5.lent = false
	return b.md5.caughtUp()
}

// verdict follows whoever has read the body, and failed with err or not. What was wrong with the body comes first.
func (b *body) verdict(err error) error {
	switch {
	case errors.Is(b.end, io.EOF):
		return err
	case b.end != nil:
		return b.end
	}
	return cmp.Or(err, error(errs.New(errs.Unavailable, "the body was not read to its end; nothing was applied")))
}

// describe records the sums of a body that has ended.
func (b *body) describe(o *pb.Object) {
	o.Etag, o.ChecksumAlgorithm, o.Checksum = hex.EncodeToString(b.md5.sum()), b.algorithm, b.checksum()
}

// readXML decodes the request's document. An empty body leaves it as it is.
func (r *request) readXML(document any) error {
	b, err := r.openBody("")
	if err != nil {
		return err
	}
	if b.size > maxXMLBytes {
		return s3err.GetMaxMessageLengthExceeded(maxXMLBytes)
	}
	// A document that is small, or only announced, holds no share. A large one borrows its memory.
	text, err := io.ReadAll(io.LimitReader(b, smallXMLBytes))
	if b.end == nil {
		flow, held := admission.Flow{Key: r.caller.Name()}, b.size
		if held == upload.UnknownSize {
			held = maxXMLBytes
		}
		if err := r.xmlBytes.Take(r.ctx, flow, held, 0); err != nil {
			return err
		}
		defer r.xmlBytes.Give(flow, held)
		r.incoming.Stalled = r.dropStalledXML
		room, err := r.xmlBuffers.Get(r.ctx, int(held)+bytes.MinRead+1)
		if err != nil {
			return err
		}
		defer r.xmlBuffers.Put(room)
		buffer := bytes.NewBuffer(append(room[:0], text...))
		_, _ = buffer.ReadFrom(io.LimitReader(b, maxXMLBytes+1-b.read)) // The body keeps its failure, for its verdict.
		text = buffer.Bytes()
	}
	if len(text) > maxXMLBytes || bytes.Count(text, []byte("<"))+bytes.Count(text, []byte("=")) > maxXMLPieces {
		return s3err.GetMaxMessageLengthExceeded(maxXMLBytes)
	}
	// The key may have been revoked while the document came.
	if err = cmp.Or(b.verdict(err), r.writer.MayCommit(r.ctx)); err != nil || len(text) == 0 {
		return err
	}
	if r.xmlDecoders.Acquire(r.ctx, 1) != nil {
		return errs.New(errs.Unavailable, "the client has gone")
	}
	defer r.xmlDecoders.Release(1)
	if xml.NewTokenDecoder(&shallow{from: xml.NewDecoder(bytes.NewReader(text))}).Decode(document) != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return nil
}

// shallow ends a document that nests too deep. The decoder would keep a hundred bytes for each of its open elements.
type shallow struct {
	from  *xml.Decoder
	depth int
}

func (s *shallow) Token() (xml.Token, error) {
	token, err := s.from.RawToken()
	switch token.(type) {
	case xml.StartElement:
		if s.depth++; s.depth > maxXMLDepth {
			return nil, errors.New("the document nests too deep")
		}
	case xml.EndElement:
		s.depth--
	}
	return token, err
}

func (d *door) dropStalledXML() error {
	if d.xmlBytes.Wanted() {
		return errs.New(errs.Overloaded, "the document had stalled while others waited for the gateway's memory; nothing was applied")
	}
	return nil
}
