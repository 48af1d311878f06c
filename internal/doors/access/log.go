package access

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// Requests never wait for the log's disk. Beyond queuedLogBytes of lines that are not yet written, more are counted and dropped.
	queuedLogBytes = 16 << 20
	logEvery       = 200 * time.Millisecond
	logCloseWait   = time.Second
)

// Log writes a line of JSON for each request of a client's. It has what the doors told the guard, and never a URL, since that can
// hold a share's link or a signature.
type Log struct {
	path string
	log  *slog.Logger
	stop context.CancelFunc
	done chan struct{}
	// Only the goroutine that writes uses these.
	file    *os.File
	failing bool

	mu      sync.Mutex
	queued  []byte
	dropped int
}

// OpenLog appends to a file, which it opens anew whenever that has been moved away.
func OpenLog(path string, log *slog.Logger) (*Log, error) {
	ctx, stop := context.WithCancel(context.Background())
	l := &Log{path: path, log: log, stop: stop, done: make(chan struct{})}
	if err := l.open(); err != nil {
		stop()
		return nil, errs.New(errs.Invalid, "cannot open the access log: %v", err)
	}
	go l.run(ctx)
	return l, nil
}

// Close writes what is left, unless the disk hangs.
func (l *Log) Close() {
	l.stop()
	select {
	case <-l.done:
	case <-time.After(logCloseWait):
	}
}

func (l *Log) open() error {
	if l.file != nil {
		named, nameErr := os.Stat(l.path)
		opened, openErr := l.file.Stat()
		if errors.Join(nameErr, openErr) == nil && os.SameFile(named, opened) {
			return nil
		}
		_ = l.file.Close() // All that was written has been checked.
	}
	var err error
	l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return err
}

func (l *Log) run(ctx context.Context) {
	defer close(l.done)
	ticker := time.NewTicker(logEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		l.flush()
	}
	_ = l.file.Close() // As above.
}

// flush keeps what it could not write for the next time, so that a full disk leaves no half line.
func (l *Log) flush() {
	l.mu.Lock()
	if l.dropped > 0 && len(l.queued) < queuedLogBytes {
		line, _ := json.Marshal(map[string]any{"time": time.Now().UTC(), "dropped": l.dropped}) // It cannot fail.
		l.queued, l.dropped = append(append(l.queued, line...), '\n'), 0
	}
	lines := l.queued
	l.mu.Unlock()
	if len(lines) == 0 {
		return
	}
	written, err := 0, l.open()
	if err == nil {
		written, err = l.file.Write(lines)
	}
	if err != nil && !l.failing {
		l.log.Warn("cannot write the access log", "error", err)
	}
	l.failing = err != nil
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued = l.queued[:copy(l.queued, l.queued[written:])]
}

func (l *Log) add(line []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued) >= queuedLogBytes {
		l.dropped++
	} else {
		l.queued = append(append(l.queued, line...), '\n')
	}
}

// entry is one line.
type entry struct {
	mu sync.Mutex

	Time      time.Time `json:"time"`
	From      string    `json:"from"`
	Key       string    `json:"key"`
	Door      string    `json:"door"`
	Method    string    `json:"method"`
	Namespace string    `json:"namespace,omitempty"`
	Ref       string    `json:"ref,omitempty"`
	// Paths are those that were read or asked for, or a listing's prefix.
	Paths  []string `json:"paths,omitempty"`
	Status int      `json:"status"`
	Bytes  int64    `json:"bytes"`
	Ms     int64    `json:"ms"`
	// Broken says that the reply was cut off.
	Broken bool `json:"broken,omitempty"`

	seen map[string]bool
}

type entryKey struct{}

// Serve logs a request as `next` serves it.
func (l *Log) Serve(w http.ResponseWriter, r *http.Request, door, method string, next http.Handler) {
	began, reply := time.Now(), &loggedReply{ResponseWriter: w}
	e := &entry{Time: began.UTC(), From: r.RemoteAddr, Door: door, Method: method}
	broken := true
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.Status, e.Bytes, e.Ms, e.Broken = cmp.Or(int(reply.status.Load()), http.StatusOK), reply.bytes.Load(), time.Since(began).Milliseconds(), broken
		line, _ := json.Marshal(e) // It cannot fail.
		l.add(line)
	}()
	next.ServeHTTP(reply, r.WithContext(context.WithValue(r.Context(), entryKey{}, e)))
	broken = false
}

// KeepLog has the guard tell each request's entry what it is asked. It must come before the first request.
func (g *Guard) KeepLog() { g.logs = true }

// Note puts what a request reads into the access log, if there is one. Decide does so by itself.
func (c Caller) Note(ctx context.Context, namespace, ref string, paths ...string) {
	const mostPaths, mostBytes = 1000, 1024
	if !c.guard.logs {
		return
	}
	e, logged := ctx.Value(entryKey{}).(*entry)
	if !logged {
		return
	}
	cut := func(text string) string { return text[:min(len(text), mostBytes)] }
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Key, e.Namespace = c.name, cmp.Or(e.Namespace, cut(namespace))
	if namespace != e.Namespace {
		return
	}
	e.Ref = cmp.Or(e.Ref, cut(ref))
	for _, path := range paths {
		if path == "" || path == NoPath || e.seen[path] || len(e.Paths) == mostPaths {
			continue
		}
		if e.seen == nil {
			e.seen = map[string]bool{}
		}
		e.Paths, e.seen[path] = append(e.Paths, cut(path)), true
	}
}

// loggedReply may be written by a timer too, while S3's answer is slow.
type loggedReply struct {
	http.ResponseWriter
	status atomic.Int32
	bytes  atomic.Int64
}

func (r *loggedReply) WriteHeader(status int) {
	if status >= http.StatusOK {
		r.status.CompareAndSwap(0, int32(status))
	}
	r.ResponseWriter.WriteHeader(status)
}

func (r *loggedReply) Write(data []byte) (int, error) {
	n, err := r.ResponseWriter.Write(data)
	r.bytes.Add(int64(n))
	return n, err
}

// Unwrap is for http.ResponseController.
func (r *loggedReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }
