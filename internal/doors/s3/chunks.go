package s3

import (
	"bytes"
	"errors"
	"io"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// framingBytes is more than the lines around a chunk can need.
const framingBytes = 16 << 10

// chunks is a body in the aws-chunked encoding. The library decodes it and checks its signatures; this keeps it from three
// things that it does with a hostile body (journal 51).
type chunks struct {
	decoder chunkDecoder
	encoded io.Reader
	// allowed is how much more the decoder may take during this Read, since it would gather a line of any length.
	allowed int
	// A signed body must end by its last chunk. The decoder would also take the end of its input for that, and then leave the
	// chunk before unchecked.
	signed bool
	// left is how many of the object's bytes are still to come. The end of a signed body, once they have, is in tail.
	left int64
	tail io.Reader
}

type chunkDecoder interface {
	io.Reader
	Algorithm() string
	Checksum() string
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (r *request) decodeChunks(encoded io.Reader) (*chunks, int64, error) {
	c := &chunks{encoded: encoded, signed: !utils.IsUnsignedStreamingPayload(r.Header.Get(headerPayload))}
	size, err := utils.ParseDecodedContentLength(r.view)
	switch {
	case err != nil:
		return nil, 0, err
	case size < 0:
		return nil, 0, s3err.GetAPIError(s3err.ErrMissingContentLength)
	case c.signed && r.signed.key == nil:
		return nil, 0, notImplemented("signed chunks unless the request's headers are signed, with a key of this cluster")
	}
	decoder, err := utils.NewChunkReader(r.view, readerFunc(c.supply), r.signed.AuthData, r.signed.canonical, r.signed.key, r.signed.at)
	if err != nil {
		return nil, 0, err
	}
	c.decoder, c.left = decoder.(chunkDecoder), size
	return c, size, nil
}

func (c *chunks) supply(buffer []byte) (int, error) {
	if c.allowed <= 0 {
		return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	n, err := c.readEncoded(buffer)
	switch c.allowed -= n; {
	case !c.signed || !errors.Is(err, io.EOF):
		return n, err
	case n > 0:
		return n, nil
	}
	return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
}

// readEncoded gives the decoder a signed body's trailer with the line ends that it knows; minio-go puts a line feed before them.
// To tell the trailer from the object's bytes, it never reads more at a time than is left of those.
func (c *chunks) readEncoded(buffer []byte) (int, error) {
	switch {
	case !c.signed:
		return c.encoded.Read(buffer)
	case c.left > 0:
		return c.encoded.Read(buffer[:min(int64(len(buffer)), c.left)])
	case c.tail == nil:
		tail, err := io.ReadAll(io.LimitReader(c.encoded, framingBytes))
		if err != nil {
			return 0, err
		}
		c.tail = bytes.NewReader(bytes.ReplaceAll(tail, []byte("\n\r\nx-amz-"), []byte("\r\nx-amz-")))
	}
	return c.tail.Read(buffer)
}

func (c *chunks) Read(buffer []byte) (n int, err error) {
	// A chunk of negative size makes the decoder panic, which would cost the gateway the buffer.
	defer func() {
		if recover() != nil {
			n, err = 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
		}
	}()
	c.allowed = 2*len(buffer) + framingBytes
	for n == 0 && err == nil && len(buffer) > 0 {
		n, err = c.decoder.Read(buffer)
	}
	if c.left -= int64(n); errors.Is(err, io.EOF) {
		// The decoder stops at its trailer. Unless the request's own end is read too, the server closes the connection.
		_, _ = io.CopyN(io.Discard, c.encoded, framingBytes)
	}
	return n, err
}
