package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// FuzzAddresses wants any address that is accepted to read back the same, to make an unambiguous bucket name, and, if it
// names a file, to stay inside a folder that it is downloaded to.
func FuzzAddresses(f *testing.F) {
	for _, address := range []string{"tiles/a/b.tif", "tiles@v42/é", "a-b@paper-2027/a/", "tiles@txn-8f3ak2q7", "xn@v01/../a"} {
		f.Add(Scheme + address)
	}
	f.Fuzz(func(t *testing.T, text string) {
		a, err := ParseAddress(text)
		if err != nil {
			wantCode(t, err, Invalid)
			return
		}
		if again, err := ParseAddress(a.String()); err != nil || again != a || !strings.HasPrefix(a.String(), text) {
			t.Fatalf("%+v reads back as %+v, %v", a, again, err)
		}
		ref, err := names.ParseRef(a.Ref)
		if err != nil && names.IsDayName(a.Ref) {
			ref.Snapshot = a.Ref
		}
		if again, err := names.ParseRef(VersionRef(ref.Version)); ref.Numbered && (err != nil || again != ref) || ref.IsHead() != (a.Ref == "") {
			t.Fatalf("%q is read as %+v", a.Ref, ref)
		}
		if bucket := a.Namespace + "--" + a.Ref; names.CheckSnapshot(a.Namespace, a.Ref) == nil {
			if ref.Snapshot != a.Ref || len(bucket) > 63 || strings.Index(bucket, "--") != strings.LastIndex(bucket, "--") {
				t.Fatalf("the snapshot %q is read as %+v", bucket, ref)
			}
		}
		if names.CheckPath(a.Path) == nil && (path.Join("/top", a.Path) != "/top/"+a.Path || names.CheckFolder(a.Path+"/") != nil) {
			t.Fatalf("%q passes for a path", a.Path)
		}
	})
}

// FuzzConfigFiles wants a config to be refused as invalid, or to give a client whose every gateway is a URL.
func FuzzConfigFiles(f *testing.F) {
	file := filepath.Join(f.TempDir(), "cluster.json")
	f.Add([]byte(`{"endpoints": ["http://127.0.0.1:9400/", "[::1]:9401", "https://a/b"], "nodes": [{"name": "n1", "pid": 7}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(file, text, 0o600); err != nil {
			t.Fatal(err)
		}
		var c *Client
		config, err := LoadConfig(file)
		if err == nil {
			c, err = New(config)
		}
		if err != nil {
			wantCode(t, err, Invalid)
			return
		}
		for _, gateway := range c.gateways.urls {
			if r, err := newRequest(t.Context(), http.MethodPost, gateway+"/v1/Stat", nil); err != nil || !strings.HasSuffix(r.URL.Path, "/v1/Stat") {
				t.Fatalf("the gateway %q is asked for %v, %v", gateway, r, err)
			}
		}
	})
}

// liar is a gateway. It has a file of two blocks, and gives the replies that it is told to.
type liar struct {
	reply    func(method string, sound fuzztest.Message) (status int, body []byte)
	file     func(asked string) []byte
	requests atomic.Int64
}

const liarsFile = "two blocks"

func soundReply(method string) fuzztest.Message {
	describe := func(s string) *varvepb.Block {
		return &varvepb.Block{Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(s))), Size: uint64(len(s))}
	}
	blocks, nodes := []*varvepb.Block{describe(liarsFile[:8]), describe(liarsFile[8:])}, []*varvepb.Node{{Name: "n1"}}
	file := &varvepb.File{Path: "a", Size: uint64(len(liarsFile)), Version: 1, Etag: "e", Blocks: blocks}
	settings := &varvepb.Settings{BlockSize: new(uint32(4096)), Copies: &varvepb.Scheme{Data: 1}, Stripe: &varvepb.Scheme{Data: 1}}
	namespace := &varvepb.Namespace{Name: "tiles", Id: 7, Settings: settings}
	if m := map[string]fuzztest.Message{
		"Stat": &varvepb.StatResponse{File: file, Blocks: blocks, At: 1}, "List": &varvepb.ListResponse{Files: []*varvepb.File{file}},
		"GetNamespace": namespace, "ListNamespaces": &varvepb.ListNamespacesResponse{Namespaces: []*varvepb.Namespace{namespace}},
		"Status": &varvepb.StatusResponse{Nodes: nodes, Problems: []*varvepb.Problem{{}}}, "ListNodes": &varvepb.ListNodesResponse{Nodes: nodes},
		"Log": &varvepb.LogResponse{Entries: []*varvepb.LogEntry{{}}}, "Diff": &varvepb.DiffResponse{Differences: []*varvepb.Difference{{}}},
		"ListSnapshots": &varvepb.ListSnapshotsResponse{Snapshots: []*varvepb.Snapshot{{}}}, "ListLost": &varvepb.ListLostResponse{Files: []*varvepb.LostFile{{}}},
		"ListTransactions": &varvepb.ListTransactionsResponse{Transactions: []*varvepb.Transaction{{}}}, "RenewTransaction": &varvepb.Transaction{TtlMs: 1000},
		"FindBlocks": &varvepb.FindBlocksResponse{Found: []bool{true, false}}, "Audit": &varvepb.AuditResponse{}, "GetDrain": &varvepb.Drain{},
		"OkToStop": &varvepb.OkToStopResponse{}, "ReadFiles": &varvepb.ReadFilesResponse{Contents: []*varvepb.Content{{File: file, Data: []byte(liarsFile)}}, At: 1},
	}[method]; m != nil {
		return m
	}
	return &varvepb.Outcome{Version: 2, LoggedMs: 9, Transaction: "txn-aaaaaaaa"}
}

func (l *liar) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil {
		_, _ = io.Copy(io.Discard, r.Body)
		_ = r.Body.Close()
	}
	// Time passes, so that a gateway that says the same for ever meets the caller's deadline.
	if time.Sleep(200 * time.Millisecond); r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	l.requests.Add(1)
	method, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	if method == "files" {
		return http.ReadResponse(bufio.NewReader(bytes.NewReader(l.file(r.Header.Get("Range")))), r)
	}
	status, body := l.reply(method, soundReply(method))
	header := http.Header{"Content-Type": {varvepb.ContentType}}
	return &http.Response{StatusCode: status, Header: header, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func fileReply(status, body string, headers ...string) []byte {
	head := fmt.Sprintf("HTTP/1.1 %s\r\nContent-Length: %d\r\nVarve-At: 1\r\nVarve-Version: 1\r\nEtag: \"e\"\r\n", status, len(body))
	return []byte(head + strings.Join(headers, "") + "\r\n" + body)
}

// use runs work against the liar on simulated time. It must end by its deadline, and any error must be an *Error with a code.
func (l *liar) use(t *testing.T, work func(context.Context, *Client) error) {
	fuzztest.Bounded(t, 2*maxReplyBytes, func() {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			started, err := time.Now(), work(ctx, newClient(t, Config{Endpoints: []string{"a:1", "b:1"}, Transport: l}))
			if e, ok := errors.AsType[*Error](err); err != nil && (!ok || !isCode(e.Code)) || time.Since(started) > 30*time.Second {
				t.Fatalf("after %v and %d requests: %#v", time.Since(started), l.requests.Load(), err)
			}
			time.Sleep(time.Minute) // Probes of gateways end by themselves.
		})
	})
}

func second[T any](_ T, err error) error { return err }

func drain[T any](all iter.Seq2[T, error]) error {
	for _, err := range all {
		if err != nil {
			return err
		}
	}
	return nil
}

func everyCall() []func(context.Context, *Client) error {
	type ctx = context.Context
	file, put := Address{Namespace: "tiles", Path: "a"}, []Change{Put("a", Bytes(make([]byte, 5000)))}
	return []func(ctx, *Client) error{
		func(x ctx, c *Client) error { return second(c.Stat(x, file)) },
		func(x ctx, c *Client) error { return second(c.Download(x, file, nowhere{})) },
		func(x ctx, c *Client) error { return drain(c.Files(x, file, ListOptions{Blocks: true})) },
		func(x ctx, c *Client) error { return drain(c.Log(x, file, LogOptions{})) },
		func(x ctx, c *Client) error { return drain(c.Diff(x, "tiles", DiffOptions{})) },
		func(x ctx, c *Client) error { return drain(c.ListLost(x, "tiles")) },
		func(x ctx, c *Client) error { return second(c.GetNamespace(x, "tiles")) },
		func(x ctx, c *Client) error { return second(c.ListNamespaces(x)) },
		func(x ctx, c *Client) error { return second(c.ListSnapshots(x, "tiles")) },
		func(x ctx, c *Client) error { return second(c.ListTransactions(x, "tiles")) },
		func(x ctx, c *Client) error { return second(c.Status(x)) },
		func(x ctx, c *Client) error { return second(c.ListNodes(x)) },
		func(x ctx, c *Client) error { return second(c.GetDrain(x, "n1")) },
		func(x ctx, c *Client) error { return second(c.OkToStop(x, "n1")) },
		func(x ctx, c *Client) error { return second(c.Audit(x, "tiles")) },
		func(x ctx, c *Client) error { return second(c.Publish(x, "tiles", put, PublishOptions{})) },
		func(x ctx, c *Client) error {
			return second(c.Publish(x, "tiles", put, PublishOptions{SkipKnown: true}))
		},
		func(x ctx, c *Client) error { return second(c.CreateSnapshot(x, "tiles", "", "s")) },
		func(x ctx, c *Client) error { return second(c.Begin(x, "tiles", BeginOptions{})) },
		func(x ctx, c *Client) error { return second(c.Transaction("tiles", "txn-a").Renew(x)) },
		func(x ctx, c *Client) error {
			return second(c.Transaction("tiles", "txn-a").Commit(x, PublishOptions{}))
		},
		func(x ctx, c *Client) error { return second(c.ReadFiles(x, file, []string{"a", "a"})) },
	}
}

type nowhere struct{}

func (nowhere) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

// FuzzReplies gives each of the client's calls edited replies, refusals and any bytes.
func FuzzReplies(f *testing.F) {
	for call := range uint8(len(everyCall())) {
		f.Add(call, []byte{}, []byte{})
		f.Add(call, []byte{call % 4, call, call, 1}, []byte{})
	}
	f.Fuzz(func(t *testing.T, call uint8, script, suffix []byte) {
		l := &liar{file: func(string) []byte {
			return fileReply("206 Partial", liarsFile, "Content-Range: bytes 0-9/10\r\n")
		}}
		l.reply = func(_ string, m fuzztest.Message) (int, []byte) {
			// Each request has four bytes of the script, which starts again when it ends.
			s, status := fuzztest.NewScript(script[4*int(l.requests.Load()-1)%max(1, len(script)):], 4), http.StatusOK
			how := s.Byte()
			if how%4 == 3 {
				codes := []string{Unavailable, Unknown, Overloaded, Conflict, NotFound, Invalid}
				status, m = http.StatusServiceUnavailable, &varvepb.Failure{Error: &Error{Code: codes[int(how/4)%len(codes)]}}
			}
			if how%4 > 0 {
				fuzztest.Edit(s, m)
			}
			return status, append(fuzztest.Encode(m), suffix...)
		}
		l.use(t, func(ctx context.Context, c *Client) error {
			err := everyCall()[int(call)%len(everyCall())](ctx, c)
			if err != nil && len(script)+len(suffix) == 0 {
				t.Errorf("sound replies gave %v", err)
			}
			return err
		})
	})
}

// FuzzFileReplies gives reads any reply. A read must have just as many bytes as it says, of the range that was asked for,
// and a verified one must never hand over a wrong byte.
func FuzzFileReplies(f *testing.F) {
	rest := fileReply("206 Partial", liarsFile[4:], "Content-Range: bytes 4-9/10\r\n")
	whole := fileReply("200 OK", liarsFile, "Varve-Metadata: a=b&c=%20\r\n", "Last-Modified: Mon, 04 Jan 2027 10:00:00 GMT\r\n")
	f.Add(int8(0), whole, rest)
	f.Add(int8(0), whole[:len(whole)-6], rest)
	f.Add(int8(-6), rest, []byte{})
	f.Fuzz(func(t *testing.T, offset int8, first, later []byte) {
		var asked atomic.Bool
		l := &liar{reply: func(_ string, m fuzztest.Message) (int, []byte) { return http.StatusOK, fuzztest.Encode(m) }}
		l.file = func(string) []byte {
			if asked.Swap(true) {
				return later
			}
			return first
		}
		file := Address{Namespace: "tiles", Path: "a"}
		l.use(t, func(ctx context.Context, c *Client) error {
			data, info, err := c.Read(ctx, file, ReadOptions{Offset: int64(offset)})
			if err == nil && (int64(len(data)) != info.Length || info.Offset+info.Length != info.Size || offset >= 0 && info.Offset != int64(offset)) {
				t.Errorf("%d bytes came with %+v", len(data), info)
			}
			return err
		})
		asked.Store(false)
		l.use(t, func(ctx context.Context, c *Client) error {
			r, err := c.OpenVerified(ctx, file)
			if err != nil {
				return err
			}
			defer r.Close()
			data, err := io.ReadAll(r)
			if !strings.HasPrefix(liarsFile, string(data)) || err == nil && string(data) != liarsFile {
				t.Errorf("a verified read gave %q, %v", data, err)
			}
			return err
		})
	})
}
