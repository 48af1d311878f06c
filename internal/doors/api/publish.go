package api

import (
	"errors"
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
	"github.com/tidewater-imaging/varve/proto/varvepb"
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
	if patient.InMemory(r.Body) {
		defer p.publish.Release()
	} else {
		defer p.publish.Close()
	}
	if ahead := r.Header[varvepb.HeaderKeyAhead]; len(ahead) > 0 {
		key, err := url.QueryUnescape(ahead[0])
		if err != nil {
			return errs.New(errs.Invalid, "malformed %s: %v", varvepb.HeaderKeyAhead, err)
		} else if err := p.LookUp(key); err != nil {
			return err
		}
	}
	options, err := d.addBody(w, r, &p)
	if err != nil {
		return err
	}
	arrived()
	outcome, err := d.commitIfAllowed(w, where, &p, options)
	if err == nil {
		writeMessage(w, true, http.StatusOK, outcome)
	}
	return err
}

func (d *door) addBody(w http.ResponseWriter, r *http.Request, p *write) (*varvepb.CommitOptions, error) {
	body := d.bodies.Get().(*parts)
	defer d.bodies.Put(body)
	defer body.Reset(nil)
	if body.Reset(r.Body); !patient.InMemory(r.Body) {
		arriving := patient.Body(w, r)
		arriving.Stalled = p.publish.Stalled
		body.Reset(arriving)
	}
	return addChanges(p, body)
}

// begin starts a publish to "namespace" or "namespace@txn-…".
func (d *door) begin(w http.ResponseWriter, r *http.Request, caller access.Caller, where string, query url.Values, mostBytes int64) (write, error) {
	namespace, ref, err := splitRef(where)
	if err != nil {
		return write{}, err
	}
	writer, err := caller.BeginWrite(r.Context(), namespace)
	if err == nil {
		err = caller.CheckRef(r.Context(), namespace, ref)
	}
	if err != nil {
		return write{}, err
	}
	to := commit.Destination{Namespace: namespace, Transaction: ref, Protection: query.Get("protection"), Hold: query.Has("hold")}
	if to.Hold && (ref == "" || query.Get("hold") != "true") {
		return write{}, errs.New(errs.Invalid, "hold can only be true, and only in a transaction")
	}
	p, err := d.gateway.Commits.Begin(r.Context(), to, mostBytes)
	if err != nil {
		d.nameGateways(w, namespace)
	}
	return write{publish: p, writer: writer, ctx: r.Context(), transaction: ref}, writer.Screen(err)
}

// commitIfAllowed asks again, since an upload can outlast its key.
func (d *door) commitIfAllowed(w http.ResponseWriter, where string, p *write, options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	namespace, _, _ := strings.Cut(where, "@")
	if err := p.writer.MayCommit(p.ctx); err != nil {
		return nil, err
	}
	defer d.nameGateways(w, namespace) // The reply takes no memory until it is due.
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
	if r.URL.RawQuery == "" && r.ContentLength >= 0 {
		return nil, r.ContentLength, nil
	}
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
func addChanges(p *write, body *parts) (*varvepb.CommitOptions, error) {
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
				body.file = fileParts{body: body, path: part.Change.Path, maySkip: p.writer.MaySkip()}
				content = &body.file
			}
			if err := p.Add(part.Change, content); err != nil {
				return nil, err
			}
			if content != nil {
				p.receivedBytes += body.file.readBytes
			}
		default:
			return nil, errs.New(errs.Invalid, "the body has a part out of place; nothing was applied")
		}
	}
}
