package client

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// clock is what was last heard of a namespace's logged time, on which request IDs are born (rule 9).
type clock struct {
	namespaceID uint64
	loggedMs    uint64
	heard       time.Time
}

func newNonce() []byte {
	nonce := make([]byte, 16)
	_, _ = rand.Read(nonce) // It never fails.
	return nonce
}

func (k clock) mint() *varvepb.RequestId {
	return &varvepb.RequestId{
		NamespaceId: k.namespaceID,
		BirthMs:     k.loggedMs + uint64(time.Since(k.heard).Milliseconds()),
		Nonce:       newNonce(),
	}
}

type clocks struct {
	mu     sync.Mutex
	byName byNamespace[clock]
}

func (ks *clocks) get(namespace string) (clock, bool) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if k := ks.byName.get(namespace); k != nil {
		return *k, true
	}
	return clock{}, false
}

func (ks *clocks) hear(namespace string, id, loggedMs uint64) clock {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	k := clock{namespaceID: id, loggedMs: loggedMs, heard: time.Now()}
	ks.byName.set(namespace, k)
	return k
}

func (ks *clocks) forget(namespace string) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	ks.byName.remove(namespace)
}

// clock returns the namespace's clock, and asks for it only the first time.
func (c *Client) clock(ctx context.Context, namespace string) (clock, error) {
	if k, ok := c.clocks.get(namespace); ok {
		return k, nil
	}
	_, k, err := c.fetchNamespace(ctx, namespace)
	return k, err
}

func (c *Client) fetchNamespace(ctx context.Context, name string) (*varvepb.Namespace, clock, error) {
	var ns varvepb.Namespace
	if err := c.query(ctx, c.briefRead(name), "GetNamespace", &varvepb.GetNamespaceRequest{Name: name}, &ns); err != nil {
		return nil, clock{}, err
	}
	return &ns, c.clocks.hear(name, ns.Id, ns.LoggedMs), nil
}
