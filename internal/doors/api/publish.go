package api

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxPartBytes    = 64 << 10
	readBufferBytes = 16 << 10
)

func (d *door) publish(w http.ResponseWriter, r *http.Request, caller access.Caller, where string) error {
	query, size, err := readQuery(r, "protection", "bytes", "hold")
	if err != nil {
		return err
	}
	if err := checkHeaders(r, "its conditions and its key go in its parts"); err != nil {
		return err
	}
	arrived := func() {}
	if query.Has("hold") {
		var cancel func()
		r, arrived, cancel = outlastClient(w, r)
		defer cancel()
	}
	p, err := d.begin(w, r, caller, where, query, size)
	if err != nil {
		return err
	}
	defer p.Close()
	body := patient.Body(w, r)
	body.Stalled = p.Stalled
	buffered, _ := d.readers.Get().(*bufio.Reader)
	buffered.Reset(body)
	options, err := addChanges(p, parts{buffered})
	buffered.Reset(nil)
	d.readers.Put(buffered)
	if err != nil {
		return err
	}
	arrived()
	outcome, err := commitIfAllowed(r, caller, where, p, options)
	if err == nil {
		writeMessage(w, true, http.StatusOK, outcome)
	}
	return err
}

// begin starts a publish to "namespace" or "namespace@txn-…".
func (d *door) begin(w http.ResponseWriter, r *http.Request, caller access.Caller, where string, query url.Values, mostBytes int64) (*commit.Publish, error) {
	namespace, ref, err := splitRef(where)
	if err != nil {
		return nil, err
	}
	if err := caller.May(r.Context(), access.Write, namespace); err != nil {
		return nil, err
	}
	d.nameGateways(w, namespace)
	to := commit.Destination{Namespace: namespace, Transaction: ref, Protection: query.Get("protection"), Hold: query.Has("hold")}
	if to.Hold && (ref == "" || query.Get("hold") != "true") {
		return nil, errs.New(errs.Invalid, "hold can only be true, and only in a transaction")
	}
	return d.gateway.Commits.Begin(caller.Context(r.Context()), to, mostBytes)
}

// commitIfAllowed asks again, since an upload can outlast its key.
func commitIfAllowed(r *http.Request, caller access.Caller, where string, p *commit.Publish, options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	namespace, _, _ := strings.Cut(where, "@")
	if err := caller.May(r.Context(), access.Write, namespace); err != nil {
		return nil, err
	}
	return p.Commit(options)
}

func splitRef(where string) (namespace, ref string, err error) {
	namespace, ref, pinned := strings.Cut(where, "@")
	if pinned && ref == "" {
		err = errs.New(errs.Invalid, "nothing follows the @")
	}
	return namespace, ref, err
}

// readQuery refuses what it does not know, since a misspelt condition must not be dropped. It also
// returns the most that the request's files can hold.
func readQuery(r *http.Request, known ...string) (url.Values, int64, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, 0, errs.New(errs.Invalid, "malformed query: %v", err)
	}
	found := 0
	for _, name := range known {
		if len(query[name]) > 1 {
			return nil, 0, errs.New(errs.Invalid, "the query gives %s more than once", name)
		}
		found += len(query[name])
	}
	if found != len(query) && len(known) == 0 {
		return nil, 0, errs.New(errs.Invalid, "a read takes no query; a version goes after the namespace, as in tiles@v7")
	} else if found != len(query) {
		return nil, 0, errs.New(errs.Invalid, "the query may hold only %v", known)
	}
	if query.Has("bytes") {
		size, err := strconv.ParseUint(query.Get("bytes"), 10, 62)
		if err != nil {
			return nil, 0, errs.New(errs.Invalid, "bytes is not a size")
		}
		return query, int64(size), nil
	}
	if r.ContentLength < 0 {
		return query, upload.UnknownSize, nil
	}
	return query, r.ContentLength, nil
}

// addChanges reads a publish's body to its end, and returns its last part.
func addChanges(p *commit.Publish, body parts) (*varvepb.CommitOptions, error) {
	for {
		part, err := body.next()
		if err != nil {
			return nil, err
		}
		switch part := part.Part.(type) {
		case *varvepb.PublishPart_Commit:
			if _, err := body.ReadByte(); !errors.Is(err, io.EOF) {
				return nil, errs.New(errs.Invalid, "the body does not end with its commit; nothing was applied")
			}
			return part.Commit, nil
		case *varvepb.PublishPart_Change:
			var content upload.Content
			if put := part.Change.GetPut(); len(put.GetContent()) > 0 {
				return nil, errs.New(errs.Invalid, "in a publish, a file's bytes follow its change")
			} else if put != nil {
				content = &fileParts{body: body, path: part.Change.Path}
			}
			if err := p.Add(part.Change, content); err != nil {
				return nil, err
			}
		default:
			return nil, errs.New(errs.Invalid, "the body has a part out of place; nothing was applied")
		}
	}
}

// parts is a body made of PublishParts.
type parts struct {
	*bufio.Reader
}

func (p parts) next() (*varvepb.PublishPart, error) {
	size, err := binary.ReadUvarint(p)
	if err != nil {
		return nil, patient.ReadFailure(err)
	}
	if size > maxPartBytes {
		return nil, errs.New(errs.Invalid, "a part of the body is larger than %d bytes; nothing was applied", maxPartBytes)
	}
	data, part := make([]byte, size), &varvepb.PublishPart{}
	if _, err = io.ReadFull(p, data); err == nil {
		err = cmp.Or(part.UnmarshalVT(data), checkKnown(data, part.ProtoReflect().Descriptor()))
	}
	if err != nil {
		return nil, patient.ReadFailure(err)
	}
	return part, nil
}

// fileParts reads one file out of a body. It reports the file's end only if the checksum matches.
type fileParts struct {
	body      parts
	path      string
	leftBytes uint64
	sum       uint32
	skipped   *blockpb.Block
}

func (f *fileParts) Skipped() *blockpb.Block {
	skipped := f.skipped
	f.skipped = nil
	return skipped
}

func (f *fileParts) Read(buffer []byte) (int, error) {
	for f.leftBytes == 0 {
		part, err := f.body.next()
		if err != nil {
			return 0, err
		}
		switch part := part.Part.(type) {
		case *varvepb.PublishPart_DataBytes:
			f.leftBytes = part.DataBytes
		case *varvepb.PublishPart_Known:
			f.skipped, err = upload.ParseBlock(part.Known)
			return 0, cmp.Or(err, io.EOF)
		case *varvepb.PublishPart_EndCrc32C:
			if part.EndCrc32C != f.sum {
				return 0, errs.New(errs.Invalid, "%q fails its checksum; nothing was applied", f.path)
			}
			return 0, io.EOF
		default:
			return 0, errs.New(errs.Invalid, "%q has no end; nothing was applied", f.path)
		}
	}
	n, err := f.body.Read(buffer[:min(uint64(len(buffer)), f.leftBytes)])
	f.leftBytes -= uint64(n)
	f.sum = crc32.Update(f.sum, crc32.MakeTable(crc32.Castagnoli), buffer[:n])
	if err != nil {
		return n, patient.ReadFailure(err)
	}
	return n, nil
}
