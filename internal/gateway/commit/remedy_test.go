package commit

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAPublishGoesRoundAStoreThatFallsSilentAfterItsReceipt(t *testing.T) {
	r, data := newRig(t, nil, 0), random(block.LargeBytes)
	p := r.begin("a", data)
	r.mesh.Cut(r.written(p)[0].Shards[0].Node)
	began := time.Now()
	_, err := p.Commit(nil)
	if must(t, err); time.Since(began) >= 3*time.Second {
		t.Errorf("the commit took %v, and so has waited the store out", time.Since(began))
	}
	r.wantFile("a", data)
}

func (r *rig) beginCopy(from, to string) *smallPublish {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(copyOf(from, to, false), nil))
	return &smallPublish{Publish: p}
}

func TestACopysSourceIsNotChangedByAPutOfItsOwnBatch(t *testing.T) {
	t.Parallel()
	r, old := newRig(t, nil, 0), random(100)
	r.put(Destination{}, "a", old)
	put, copying := r.beginSmall(t.Context(), putOf("a"), 100), r.beginCopy("a", "b")
	r.inOneBatch([]*smallPublish{put, copying}, func() {})
	must(t, put.err)
	must(t, copying.err)
	r.wantFile("a", put.data)
	r.wantFile("b", old)
}

func TestACopyWhoseSourceChangesTwiceHasItsNextWriterWait(t *testing.T) {
	t.Parallel()
	r, second, third := newRig(t, nil, 0), random(100), random(100)
	r.put(Destination{}, "a", random(100))
	land := r.verified("", copyOf("a", "b", false))
	r.put(Destination{}, "a", random(100))
	var writer sync.WaitGroup
	writes := []func(){
		func() { r.put(Destination{}, "a", second) },
		func() {
			written := make(chan struct{})
			writer.Go(func() {
				defer close(written)
				if _, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("a")}, upload.Whole{Reader: bytes.NewReader(third)}); err != nil {
					t.Error(err)
				}
			})
			select {
			case <-written:
				t.Error("the third writer has not waited")
			case <-time.After(200 * time.Millisecond):
			}
		},
		func() {},
	}
	r.askedAgain = func() { writes[0](); writes = writes[1:] }
	must(t, land())
	writer.Wait()
	r.wantFile("b", second)
	r.wantFile("a", third)
}
