package node_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// rough leads connections to a node, and now and then holds some bytes back or cuts the connection, before or after them.
// What a client had sent when it left is still delivered, so the loser of a hedge arrives late.
func rough(t *testing.T, to string, calm *atomic.Bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	pass := func(from, to net.Conn) {
		defer from.Close()
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			switch fate := rand.IntN(100); {
			case calm.Load():
			case fate < 1:
				_, _ = to.Write(buffer[:rand.IntN(n+1)])
				return
			case fate < 3:
				err = net.ErrClosed
			case fate < 10:
				time.Sleep(rand.N(150 * time.Millisecond))
			}
			if _, failure := to.Write(buffer[:n]); err != nil || failure != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

// roughCalls keeps what callers were told of their writes, each by its message.
type roughCalls struct {
	t    *testing.T
	mu   sync.Mutex
	told map[string]told
}

type told struct {
	version uint64
	code    string
}

func (r *roughCalls) note(message string, outcome client.Outcome, err error, mayConflict bool) {
	code := client.Code(err)
	if err != nil && code != client.Unknown && code != client.Unavailable && code != client.Overloaded && (code != client.Conflict || !mayConflict) {
		r.t.Errorf("%s: %v", message, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told[message] = told{outcome.Version, code}
}

// call makes one call, which is sometimes called off.
func (r *roughCalls) call(c *client.Client, caller int, message string) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	if rand.IntN(8) == 0 {
		time.AfterFunc(rand.N(30*time.Millisecond), cancel)
	}
	at := func(path string) client.Address { return client.Address{Namespace: "tiles", Path: path} }
	options, own := client.PublishOptions{Message: message}, fmt.Sprint("own/", caller)
	switch kind := rand.IntN(40); {
	case kind < 12:
		data := bytes.Repeat([]byte(own+" "+message+"\n"), 1<<rand.IntN(13))
		outcome, err := c.Publish(ctx, "tiles", []client.Change{client.Put(own, client.Bytes(data))}, options)
		r.note(message, outcome, err, false)
	case kind < 22:
		data, info, err := c.Read(ctx, at(own), client.ReadOptions{})
		line, _, _ := bytes.Cut(data, []byte("\n"))
		if err == nil && (!bytes.HasPrefix(line, []byte(own+" ")) || bytes.Count(data, line)*(len(line)+1) != int(info.Size)) {
			r.t.Errorf("%s reads %.80q", own, data)
		}
	case kind < 34:
		if data, info, err := c.Read(ctx, at("count"), client.ReadOptions{}); err == nil {
			count, _ := strconv.Atoi(string(data))
			outcome, err := c.Publish(ctx, "tiles", []client.Change{client.Put("count", client.Bytes(fmt.Append(nil, count+1))).IfVersion(info.Version)}, options)
			r.note(message, outcome, err, true)
		}
	case kind < 37:
		r.transact(ctx, c, message)
	case kind < 39:
		outcome, err := c.Commit(ctx, "tiles", []client.Change{client.Copy("count", "large/"+strconv.Itoa(rand.IntN(100)))}, options)
		r.note(message, outcome, err, false)
	default:
		outcome, err := c.Commit(ctx, "tiles", []client.Change{client.Copy("large/", "copied/").Recursive()}, options)
		r.note(message, outcome, err, false)
	}
}

// transact writes one path twice. A late copy of the first write must not undo the second.
func (r *roughCalls) transact(ctx context.Context, c *client.Client, message string) {
	txn, err := c.Begin(ctx, "tiles", client.BeginOptions{})
	path := "alone/" + message
	for _, change := range []client.Change{client.Put(path, client.Bytes([]byte("first"))), client.Put(path, client.Bytes([]byte("second")))} {
		if err == nil {
			_, err = txn.Publish(ctx, []client.Change{change}, client.PublishOptions{})
		}
	}
	if err != nil {
		return
	}
	outcome, err := txn.Commit(ctx, client.PublishOptions{Message: message})
	if r.note(message, outcome, err, false); err != nil {
		return
	}
	data, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: path}, client.ReadOptions{})
	if err == nil && string(data) != "second" || client.Code(err) == client.NotFound {
		r.t.Errorf("%s reads %q, %v", path, data, err)
	}
}

// It has the client's own connections, its hedges, TLS and the lean door, while links between the nodes break too.
func TestCallsOverConnectionsThatBreakApplyOnceAndGetTheirOwnAnswers(t *testing.T) {
	l, token, ctx := locked{site: newSite(t)}, trust.NewToken(), t.Context()
	l.lock(token, l.found("abc"))
	authority, err := trust.NewAuthority(token)
	must(t, err)
	config := client.Config{
		OnlyEndpoints: true, AccessKey: l.first.AccessKey, SecretKey: l.first.SecretKey, CAFile: filepath.Join(t.TempDir(), "ca.pem"),
		HedgeAfter: time.Millisecond,
	}
	must(t, os.WriteFile(config.CAFile, authority.PEM(), 0o600))
	var calm atomic.Bool
	for _, p := range l.nodes {
		config.Endpoints = append(config.Endpoints, rough(t, l.ports[p.Advertise], &calm))
	}
	first := []client.Change{client.Put("count", client.Bytes([]byte("0")))}
	for i := range 1500 {
		first = append(first, client.Put(fmt.Sprint("large/", i), client.Bytes([]byte("x"))))
	}
	l.await("the first commit", func() bool {
		_, err := l.admin.Publish(ctx, "tiles", first, client.PublishOptions{Key: "first", Message: "first"})
		return err == nil
	})

	calls := &roughCalls{t: t, told: map[string]told{"first": {version: 1}}}
	var callers sync.WaitGroup
	for pair := range 6 {
		c, err := client.New(config)
		must(t, err)
		t.Cleanup(c.Close)
		for caller := 2 * pair; caller < 2*pair+2; caller++ {
			callers.Go(func() {
				for i := range 40 {
					calls.call(c, caller, fmt.Sprint(caller, "-", i))
					if rand.IntN(100) == 0 {
						l.partition(func(string, string) bool { return rand.IntN(4) == 0 })
						l.heal()
					}
				}
			})
		}
	}
	callers.Wait()
	calm.Store(true)

	var count []byte
	var head client.Address
	l.await("the count is read", func() bool {
		data, info, err := l.admin.Read(ctx, client.Address{Namespace: "tiles", Path: "count"}, client.ReadOptions{})
		count, head = data, client.Address{Namespace: "tiles"}.Pin(info.At)
		return err == nil
	})
	logged, counted, codes := map[string]uint64{}, -1, map[string]int{}
	for entry, err := range l.admin.Log(ctx, head, client.LogOptions{}) {
		if must(t, err); logged[entry.Message] != 0 {
			t.Errorf("%s is both version %d and %d", entry.Message, entry.Version, logged[entry.Message])
		}
		logged[entry.Message] = entry.Version
	}
	for message, told := range calls.told {
		if codes[told.code]++; told.code != client.Unknown && told.version != logged[message] {
			t.Errorf("%s was told %+v, and is version %d", message, told, logged[message])
		}
	}
	head.Path = "count"
	for _, err := range l.admin.Log(ctx, head, client.LogOptions{}) {
		must(t, err)
		counted++
	}
	if string(count) != strconv.Itoa(counted) {
		t.Errorf("the count is %s after %d commits on its version", count, counted)
	}
	t.Logf("the answers: %v", codes)
}
