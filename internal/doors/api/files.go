package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (d *door) getFile(w http.ResponseWriter, r *http.Request, caller access.Caller, address string) error {
	// Whatever its ref, an address can come to mean another file, or none. A cache that keeps one must ask again.
	addHeaders(w, "Cache-Control", "no-cache")
	where, path, _ := strings.Cut(address, "/")
	namespace, ref, err := splitRef(where)
	if err != nil {
		return err
	}
	allowed := func() error { return caller.MayReadFile(r.Context(), namespace, ref, path) }
	if err := allowed(); err != nil {
		return err
	}
	d.nameGateways(w, namespace)
	if err := caller.AwaitTurn(r.Context(), namespace); err != nil {
		return err
	}
	if _, _, err := readQuery(r); err != nil {
		return err
	}
	if err := caller.CheckRef(r.Context(), namespace, ref); err != nil {
		return err
	}
	download, partial, err := d.openFile(r, allowed, read.Address{Namespace: namespace, Ref: ref, Path: path})
	if err != nil {
		return caller.Screen(namespace, err)
	}
	defer download.Close()
	nameFound(r.Context(), w)
	if match := r.Header.Get("If-Match"); match != "" && !lists(match, download.File.Etag, false) {
		return errs.New(errs.Conflict, "%q has other contents than it had", path)
	}
	if lists(r.Header.Get("If-None-Match"), download.File.Etag, true) {
		describeFile(w, download)
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	if partial && download.Length == 0 {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", download.File.Size))
		writeError(w, r, http.StatusRequestedRangeNotSatisfiable, errs.New(errs.Invalid, "the range lies outside the file's %d bytes", download.File.Size))
		return nil
	}
	reply := &fileReply{w: w, download: download, partial: partial, allowed: allowed, ctx: r.Context(), caller: caller, namespace: namespace}
	if r.Method == http.MethodGet {
		err = download.Send(r.Context(), reply)
	}
	switch {
	case err == nil:
		reply.start()
		return nil
	case reply.started:
		d.log.Debug("a download broke off", "address", address, "error", err)
		// The body falls short of its length, which is the only way left to say so.
		panic(http.ErrAbortHandler)
	}
	return errs.From(err, errs.Unavailable)
}

// openFile opens the range that is asked for, or the whole file if that is not the one which If-Range names. A date names none.
func (d *door) openFile(r *http.Request, allowed func() error, a read.Address) (download *read.Download, partial bool, err error) {
	if err := checkReadHeaders(r); err != nil {
		return nil, false, err
	}
	ctx := access.While(r.Context(), allowed)
	asked, open := r.Header.Get("Range"), d.gateway.Reads.Open
	if r.Method == http.MethodHead {
		open = d.gateway.Reads.Peek
	}
	if a.Range, err = read.ParseRange(asked); err != nil {
		return nil, false, err
	}
	if download, err = open(ctx, a); err != nil || asked == "" {
		return download, false, err
	}
	if same := r.Header.Get("If-Range"); same == "" || strings.Trim(same, `"`) == download.File.Etag {
		return download, download.File.Size > 0 || a.Range.Offset > 0, nil // An empty file's head and tail are all of it.
	}
	download.Close()
	a.Range = read.Range{Length: math.MaxUint64}
	download, err = open(ctx, a)
	return download, false, err
}

// fileReply holds its headers back until there are verified bytes to send, so that an early failure
// can still be an error.
type fileReply struct {
	w                http.ResponseWriter
	download         *read.Download
	partial, started bool
	// allowed is asked as the bytes go, so that a long download ends with its key.
	allowed func() error
	// These pace a reader who has no key.
	ctx       context.Context
	caller    access.Caller
	namespace string
}

func (f *fileReply) Write(data []byte) (int, error) {
	if err := f.allowed(); err != nil {
		return 0, err
	}
	f.start()
	return f.caller.WritePaced(f.ctx, f.namespace, patient.WriterUnless(f.w, f.download.Wanted), data)
}

func (f *fileReply) start() {
	if f.started {
		return
	}
	f.started = true
	d := f.download
	addHeaders(f.w, "Content-Type", cmp.Or(d.File.ContentType, "application/octet-stream"), "Content-Length", strconv.FormatUint(d.Length, 10))
	describeFile(f.w, d)
	if !f.partial {
		f.w.WriteHeader(http.StatusOK)
		return
	}
	addHeaders(f.w, "Content-Range", fmt.Sprintf("bytes %d-%d/%d", d.Offset, d.Offset+d.Length-1, d.File.Size))
	f.w.WriteHeader(http.StatusPartialContent)
}

func describeFile(w http.ResponseWriter, d *read.Download) {
	addHeaders(w,
		"Accept-Ranges", "bytes",
		"Last-Modified", time.UnixMilli(d.File.ModifiedUnixMs).UTC().Format(http.TimeFormat),
		"Etag", `"`+d.File.Etag+`"`,
		// Whatever type a file claims, a browser must not run it.
		"Content-Security-Policy", "sandbox",
		varvepb.HeaderAt, strconv.FormatUint(d.At, 10),
		varvepb.HeaderVersion, strconv.FormatUint(d.File.Version, 10),
	)
	if len(d.File.Metadata) > 0 {
		values := url.Values{}
		for name, value := range d.File.Metadata {
			values.Set(name, value)
		}
		addHeaders(w, varvepb.HeaderMetadata, values.Encode())
	}
}

func (d *door) putFile(w http.ResponseWriter, r *http.Request, caller access.Caller, address string) error {
	where, path, _ := strings.Cut(address, "/")
	query, size, err := readQuery(r, "protection", "message", "author", "labels", "if_absent", "if_version", "if_head")
	if err != nil {
		return err
	}
	change, options, err := describePut(r, query, path)
	if err != nil {
		return err
	}
	p, err := d.begin(w, r, caller, where, query, size)
	if err != nil {
		return err
	}
	defer p.publish.Close()
	if err := p.LookUp(options.IdempotencyKey); err != nil {
		return err
	}
	body := patient.Body(w, r)
	body.Stalled = p.publish.Stalled
	var received tally
	content := io.TeeReader(body, &received)
	if want := r.Header.Get(varvepb.HeaderSHA256); want != "" {
		content = hashedBody{content, sha256.New(), want}
	}
	if err := p.Add(change, upload.Whole{Reader: content}); err != nil {
		return err
	}
	p.receivedBytes = uint64(received)
	outcome, err := d.commitIfAllowed(w, where, &p, options)
	if err == nil {
		writeMessage(w, wantsBinary(r), http.StatusOK, outcome)
	}
	return err
}

func describePut(r *http.Request, query url.Values, path string) (*varvepb.Change, *varvepb.CommitOptions, error) {
	if err := checkHeaders(r, "its conditions are if_absent, if_version and if_head", varvepb.HeaderIdempotencyKey, varvepb.HeaderSHA256); err != nil {
		return nil, nil, err
	}
	metadata, err := url.ParseQuery(r.Header.Get(varvepb.HeaderMetadata))
	put := &varvepb.Put{ContentType: r.Header.Get("Content-Type"), Metadata: map[string]string{}}
	for name := range metadata {
		put.Metadata[name] = metadata.Get(name)
	}
	number := func(name string) *uint64 {
		if !query.Has(name) {
			return nil
		}
		n, parseErr := strconv.ParseUint(query.Get(name), 10, 64)
		err = errors.Join(err, parseErr)
		return &n
	}
	change := &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: put}, IfVersion: number("if_version")}
	options := &varvepb.CommitOptions{
		Message: query.Get("message"), Author: query.Get("author"),
		IdempotencyKey: r.Header.Get(varvepb.HeaderIdempotencyKey), IfHead: number("if_head"),
	}
	labels, labelsErr := url.ParseQuery(query.Get("labels"))
	err = errors.Join(err, labelsErr)
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		for _, value := range labels[key] {
			options.Labels = append(options.Labels, names.JoinLabels(map[string]string{key: value})...)
		}
	}
	absent, parseErr := strconv.ParseBool(cmp.Or(query.Get("if_absent"), strconv.FormatBool(query.Has("if_absent"))))
	if absent && change.IfVersion != nil {
		parseErr = errors.New("if_absent and if_version exclude each other")
	} else if absent {
		change.IfVersion = new(uint64(0))
	}
	if err = errors.Join(err, parseErr); err != nil {
		return nil, nil, errs.New(errs.Invalid, "malformed condition, labels or metadata: %v", err)
	}
	return change, options, nil
}

// hashedBody reports its end only if it had the SHA-256 that its sender gave.
type hashedBody struct {
	body io.Reader
	sum  hash.Hash
	want string
}

func (h hashedBody) Read(buffer []byte) (int, error) {
	n, err := h.body.Read(buffer)
	h.sum.Write(buffer[:n])
	if errors.Is(err, io.EOF) && !strings.EqualFold(hex.EncodeToString(h.sum.Sum(nil)), h.want) {
		err = errs.New(errs.Invalid, "the body fails its checksum; nothing was applied")
	}
	return n, err
}
