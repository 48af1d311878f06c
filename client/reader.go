package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// ReadOptions pick the part of a file to read. The zero value reads all of it.
type ReadOptions struct {
	// Offset is the first byte, which must lie within the file. A negative one asks for that many at the end.
	Offset int64
	// Length is clipped to the file. 0 means all the rest.
	Length int64
	// Large says that the file is expected to be large, so that such reads spread over all gateways.
	// One gateway's link then does not bound them; that gain was not measured. It is off because small reads are best served
	// by the namespace's own gateways (journal 61). Turn it on to read large files whole.
	Large bool
	// IfMatch makes the read a Conflict unless this is the file's ETag.
	IfMatch string
}

func (o ReadOptions) header() string {
	switch {
	case o.Offset < 0:
		return fmt.Sprintf("bytes=%d", o.Offset)
	case o.Length > 0 && o.Length <= math.MaxInt64-o.Offset:
		return fmt.Sprintf("bytes=%d-%d", o.Offset, o.Offset+o.Length-1)
	case o.Offset > 0:
		return fmt.Sprintf("bytes=%d-", o.Offset)
	}
	return ""
}

// Info describes a read. The File's Size is that of the whole file.
type Info struct {
	File
	// At is the version of the namespace that was read.
	At uint64
	// Offset and Length are the part of the file that was read.
	Offset, Length int64
}

// Reader streams a file. If its gateway fails or stalls, it goes on through another at the same version.
// In a transaction it goes on only with the same contents: if they have been replaced, that is a Conflict.
// It is not safe for concurrent use; end the context to interrupt it.
type Reader struct {
	Info

	ctx     context.Context
	client  *Client
	address Address
	// newest is set if the caller asked for no version, and address was pinned for it.
	newest  bool
	large   bool
	retrier *retrier

	watchdog *watchdog
	answer   *incoming
	// done counts the bytes handed over, and connectedAt is what it was when the answer came.
	done, connectedAt int64
	err               error
	closed            bool
}

// Open starts to read a file. The gateway verifies what it sends; OpenVerified does not take its word.
func (c *Client) Open(ctx context.Context, file Address, options ReadOptions) (*Reader, error) {
	if err := file.check(names.CheckPath); err != nil {
		return nil, err
	}
	if options.Length < 0 || options.Offset < 0 && options.Length != 0 {
		return nil, invalid("%d bytes from offset %d is not a range", options.Length, options.Offset)
	}
	r := &Reader{ctx: ctx, client: c, address: file, newest: file.Ref == "", large: options.Large || options.Length > smallBytes}
	if r.large {
		r.retrier = c.anywhere()
	} else {
		r.retrier = c.briefRead(file.Namespace)
	}
	err := r.retrier.read(ctx, func(gateway route) (f *failure) {
		r.Info, f = r.connect(gateway, options)
		return f
	})
	if err != nil {
		return nil, err
	}
	r.address = file.Pin(r.At)
	return r, nil
}

// Read returns a file, or a part of it, in memory.
func (c *Client) Read(ctx context.Context, file Address, options ReadOptions) ([]byte, Info, error) {
	r, err := c.Open(ctx, file, options)
	if err != nil {
		return nil, Info{}, err
	}
	defer r.Close()
	data, err := readAll(r, r.Length)
	if err != nil {
		return nil, Info{}, err
	}
	return data, r.Info, nil
}

// Read returns io.EOF only after the last byte that was asked for.
func (r *Reader) Read(p []byte) (int, error) {
	if r.closed && r.err == nil {
		r.err = invalid("the reader of %s is closed", r.address)
	}
	for r.err == nil {
		if r.done == r.Length {
			return 0, io.EOF
		}
		if !r.answer.pooled.arrived() {
			r.watchdog.wait()
		}
		n, err := r.answer.body.Read(p[:min(int64(len(p)), r.Length-r.done)])
		r.watchdog.rest()
		r.done += int64(n)
		if n > 0 || err == nil {
			return n, nil // A body that has failed says so again at the next call.
		}
		r.err = r.resume(r.watchdog.lost(err))
	}
	return 0, r.err
}

// Close releases the connection.
func (r *Reader) Close() error {
	r.disconnect()
	r.closed = true
	return nil
}

func (r *Reader) disconnect() {
	if r.answer != nil {
		r.answer.close()
		r.watchdog.stop()
		r.answer = nil
	}
}

// resume asks for the rest. A gateway that fails in the middle of a body cannot say why, but the next one can.
func (r *Reader) resume(cause *failure) error {
	r.disconnect()
	r.retrier.record(r.ctx, cause)
	if r.done > r.connectedAt {
		r.retrier.progressed()
	}
	if !r.retrier.again(r.ctx, cause) {
		return cause.err
	}
	err := r.retrier.read(r.ctx, func(gateway route) *failure {
		f := r.reconnect(gateway)
		if f != nil && f.answered && f.err.Code == NotFound && r.newest && r.address.Ref != "" {
			// The version has expired, but the newest may have the same contents.
			r.address.Ref = ""
			f = r.reconnect(gateway)
		}
		return f
	})
	return overtaken(r.address, err)
}

// overtaken explains a failure to find at the newest version the contents that it had a moment ago.
// To one who asked for no version and set no condition, that is neither NotFound nor Conflict.
func overtaken(file Address, err error) error {
	if file.Ref == "" && Code(err) == Conflict {
		return errs.New(Unavailable, "%s was overwritten, and its version expired, while it was being read; read it again", file)
	}
	return err
}

func (r *Reader) reconnect(gateway route) *failure {
	rest := ReadOptions{Offset: r.Offset + r.done, Length: r.Length - r.done}
	if r.address.Ref == "" || names.MayTakeWrites(r.address.Ref) {
		rest.IfMatch = r.ETag
	}
	info, f := r.connect(gateway, rest)
	// The same version of another namespace, made since under the same name, is another file.
	if f == nil && (info.ETag != r.ETag || info.Size != r.Size || info.Version != r.Version && rest.IfMatch == "") {
		r.disconnect()
		return localFailure(errs.New(NotFound, "%s is no longer the file that was being read", r.address))
	}
	return f
}

// opened is a reply whose body is yet to be read.
type opened struct {
	watchdog *watchdog
	answer   *incoming
	info     Info
}

func (o opened) close() {
	o.answer.close()
	o.watchdog.stop()
}

func (r *Reader) connect(gateway route, options ReadOptions) (Info, *failure) {
	o, f := hedged(r.ctx, r.client, gateway, func(w *watchdog) (opened, *failure) {
		if r.large {
			w.relax(1, 2)
		}
		a, info, f := r.get(w, options)
		if w.rest(); f != nil {
			w.stop()
		}
		return opened{w, a, info}, f
	}, opened.close)
	if f == nil {
		r.watchdog, r.answer, r.connectedAt = o.watchdog, o.answer, r.done
	}
	return o.info, f
}

func (r *Reader) get(w *watchdog, options ReadOptions) (*incoming, Info, *failure) {
	path := url.URL{Path: "/v1/files/" + r.address.host() + "/" + r.address.Path}
	m := message{method: http.MethodGet, path: path.EscapedPath()}
	if m.fields.add("Range", options.header()); options.IfMatch != "" {
		m.fields.add("If-Match", `"`+options.IfMatch+`"`)
	}
	a, err := w.ask(&m)
	if err != nil {
		return nil, Info{}, w.lost(err)
	}
	if a.code/100 != 2 {
		return nil, Info{}, decode(w, a, nil)
	}
	w.hear(a)
	if f := hearSame(w.parent, a); f != nil {
		a.close()
		return nil, Info{}, f
	}
	info, err := parseInfo(&a.head, options)
	if err != nil {
		a.close()
		return nil, Info{}, noAnswer(w.url, err)
	}
	info.Path = r.address.Path
	return a, info, nil
}

// parseContentRange reads "bytes FIRST-LAST/SIZE".
func parseContentRange(text string) (first, size int64, err error) {
	unit, text, _ := strings.Cut(text, " ")
	firstText, text, _ := strings.Cut(text, "-")
	lastText, sizeText, _ := strings.Cut(text, "/")
	if unit != "bytes" {
		return 0, 0, strconv.ErrSyntax
	}
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	_, lastErr := strconv.ParseInt(lastText, 10, 64)
	size, err = strconv.ParseInt(sizeText, 10, 64)
	return first, size, cmp.Or(firstErr, lastErr, err)
}

// parseInfo reads the headers of a file, and checks that they announce the very bytes that were asked for.
func parseInfo(h *head, asked ReadOptions) (Info, error) {
	info := Info{Length: h.length}
	info.Size, info.ContentType, info.ETag = info.Length, h.contentType, strings.Trim(h.etag, `"`)
	var atErr, versionErr, rangeErr error
	info.At, atErr = strconv.ParseUint(h.at, 10, 64)
	info.Version, versionErr = strconv.ParseUint(h.version, 10, 64)
	if h.code == http.StatusPartialContent {
		info.Offset, info.Size, rangeErr = parseContentRange(h.contentRange)
	}
	if atErr != nil || versionErr != nil || rangeErr != nil || info.Length < 0 {
		return Info{}, errors.New("its reply lacks the headers of a Varve file")
	}

	if asked.IfMatch != "" && info.ETag != asked.IfMatch {
		return Info{}, errors.New("it sent other contents than were asked for")
	}

	offset := asked.Offset
	if offset < 0 {
		offset = max(0, info.Size+offset)
	}
	length := info.Size - offset
	if asked.Length > 0 {
		length = min(length, asked.Length)
	}
	if info.Offset != offset || info.Length != length {
		return Info{}, errors.New("it sent another range than was asked for")
	}

	if modified, err := http.ParseTime(h.modified); err == nil {
		info.Modified = modified
	}
	if h.metadata != "" {
		values, err := url.ParseQuery(h.metadata)
		if err != nil {
			return Info{}, fmt.Errorf("its metadata is malformed: %w", err)
		}
		info.Metadata = make(map[string]string, len(values))
		for key := range values {
			info.Metadata[key] = values.Get(key)
		}
	}
	return info, nil
}
