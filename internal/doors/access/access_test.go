package access

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// farRoot is a root whose news reach the gateway only when it asks, as when the nodes between them are cut off.
type farRoot struct {
	RootGroup
	truth, gateway *cluster.Cache

	mu    sync.Mutex
	down  bool
	asked int
}

func (r *farRoot) Refresh(ctx context.Context) (uint32, error) {
	r.mu.Lock()
	down := r.down
	r.asked++
	r.mu.Unlock()
	if down {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	answer := r.truth.Map().Since(0)
	time.Sleep(5 * time.Millisecond)
	r.gateway.Merge(answer)
	return 1, nil
}

func (r *farRoot) put(key *clusterpb.Key) {
	key.Epoch = r.truth.Map().Epoch() + 1
	r.truth.Merge(&clusterpb.Delta{Epoch: key.Epoch, Keys: []*clusterpb.Key{key}})
}

func (r *farRoot) questions() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.asked
}

func writerOf(namespace string) *clusterpb.Key {
	return &clusterpb.Key{AccessKey: "K", Name: "lab", Grants: []*varvepb.Grant{{Namespace: namespace, Right: Write}}}
}

// rig returns a root with the key K, and what asks the guard whether a key may write to tiles.
func rig(t testing.TB) (root *farRoot, write func(accessKey string) error) {
	authority, err := trust.NewAuthority(trust.NewToken())
	if err != nil {
		t.Fatal(err)
	}
	root = &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
	root.put(writerOf("tiles"))
	guard, requests := New(authority, root.gateway, root), map[string]*http.Request{}
	for _, accessKey := range []string{"K", "new", "wrong"} {
		requests[accessKey] = &http.Request{Header: http.Header{}}
		requests[accessKey].SetBasicAuth(accessKey, guard.Secret(accessKey))
	}
	requests["wrong"].SetBasicAuth("wrong", guard.Secret("K"))
	return root, func(accessKey string) error {
		caller, err := guard.Basic(requests[accessKey])
		if err != nil {
			return err
		}
		return caller.May(context.Background(), Write, "tiles")
	}
}

// inBubble lets the last question end before the bubble does.
func inBubble(t *testing.T, test func(t *testing.T, root *farRoot, write func(string) error)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		root, write := rig(t)
		wantCode(t, write("K"), "")
		test(t, root, write)
	})
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if errs.Code(err) != code {
		t.Fatalf("got %v, want %q", err, code)
	}
}

func TestARevokedKeyStopsWithinTenSecondsHoweverOftenItIsUsed(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, time.Second, 2900 * time.Millisecond, 7900 * time.Millisecond, 10 * time.Second, time.Hour} {
		inBubble(t, func(t *testing.T, root *farRoot, write func(string) error) {
			root.put(&clusterpb.Key{AccessKey: "K", Name: "lab", Revoked: true})
			for revoked := time.Now(); time.Since(revoked) < 10*time.Second; time.Sleep(gap) {
				_ = write("K")
			}
			wantCode(t, write("K"), errs.Denied)
		})
	}
}

func TestAKeyInUseNeverWaitsForTheRootBeItUpOrDown(t *testing.T) {
	for _, down := range []bool{false, true} {
		inBubble(t, func(t *testing.T, root *farRoot, write func(string) error) {
			root.down = down
			for range 6000 {
				began := time.Now()
				if wantCode(t, write("K"), ""); time.Since(began) > 0 {
					t.Fatalf("a request waited %v", time.Since(began))
				}
				time.Sleep(10 * time.Millisecond)
			}
			if root.questions() > 21 {
				t.Errorf("the root was asked %d times in a minute", root.questions())
			}
			time.Sleep(time.Hour)
			began := time.Now()
			if wantCode(t, write("K"), ""); time.Since(began) > staleTimeout {
				t.Errorf("the first request in an hour waited %v", time.Since(began))
			}
		})
	}
}

func TestANewKeyOrRightWorksAtOnceAndIsNotCalledWrongWhileTheRootIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T, root *farRoot, write func(string) error) {
		root.put(&clusterpb.Key{AccessKey: "new", Name: "new"})
		wantCode(t, write("new"), errs.Denied)
		root.put(&clusterpb.Key{AccessKey: "new", Name: "new", Grants: writerOf("tiles").Grants})
		wantCode(t, write("new"), "")
	})
	inBubble(t, func(t *testing.T, root *farRoot, write func(string) error) {
		root.down = true
		wantCode(t, write("new"), errs.Unavailable)
		wantCode(t, write("wrong"), errs.Denied)
	})
}

func TestRefusalsCannotFloodTheRoot(t *testing.T) {
	inBubble(t, func(t *testing.T, root *farRoot, write func(string) error) {
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() { _ = write("new") })
			time.Sleep(time.Millisecond)
		}
		if callers.Wait(); root.questions() > 13 {
			t.Errorf("the root was asked %d times in a second", root.questions())
		}
	})
}

func BenchmarkCheckingARequest(b *testing.B) {
	_, write := rig(b)
	for b.ReportAllocs(); b.Loop(); {
		if err := write("K"); err != nil {
			b.Fatal(err)
		}
	}
}
