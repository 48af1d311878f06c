package membership

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// watchedConn reports when a greeting has been answered and its connection closed.
type watchedConn struct {
	net.Conn
	ended func()
}

func (c watchedConn) Close() error {
	defer c.ended()
	return c.Conn.Close()
}

// Each has the other's answer long before it gives up on the third node, which is dead.
func TestOfTwoOldDisksThatAreRecalledAtOnceAtMostOneGoesOn(t *testing.T) {
	names, addresses := []string{"n1", "n2"}, map[string]string{}
	var answered sync.WaitGroup
	answered.Add(len(names))
	dial := func(ctx context.Context, to string) (net.Conn, error) {
		if addresses[to] == "" {
			answered.Wait()
			return nil, errors.New("it is dead")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[to])
		if err != nil {
			answered.Done()
			return nil, err
		}
		return watchedConn{conn, sync.OnceFunc(answered.Done)}, nil
	}
	var disks []*Newcomer
	for i, name := range names {
		node := &clusterpb.Node{Name: name, Incarnation: 1}
		identity := &membershippb.Identity{DiskId: name, Former: &membershippb.Identity{ClusterId: "c", Node: node}}
		config := Config{Join: []string{names[1-i] + ":1", "n3:1"}, Dial: dial, Log: slog.New(slog.DiscardHandler)}
		disks = append(disks, NewNewcomer(config, identity, node.CloneVT))
		server := httptest.NewServer(disks[i])
		defer server.Close()
		addresses[name+":1"] = server.Listener.Addr().String()
	}
	var goOn atomic.Int32
	var recalls sync.WaitGroup
	for _, disk := range disks {
		recalls.Go(func() {
			if disk.RecallIfLast(t.Context()) {
				goOn.Add(1)
			}
		})
	}
	if recalls.Wait(); goOn.Load() > 1 {
		t.Error("both go on, and would be a majority of the old era")
	}
}
