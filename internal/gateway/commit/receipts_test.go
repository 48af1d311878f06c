package commit

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// heldDisks keep one kind of call on large shards waiting, once they are armed.
type heldDisks struct {
	armed, holding atomic.Bool
	released       chan struct{}
}

func newRigHolding(t *testing.T, kinds ...errorfs.OpKind) (_ *rig, _ *heldDisks, release func()) {
	h := &heldDisks{released: make(chan struct{})}
	r := newRigOn(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if h.armed.Load() && slices.Contains(kinds, op.Kind) && strings.Contains(op.Path, "/large/") {
			h.holding.Store(true)
			<-h.released
		}
		return nil
	})), &varvepb.Settings{Copies: &block.Scheme{Data: 1, Parity: 1}, Stripe: &block.Scheme{Data: 2, Parity: 2}, BlockSize: new(uint32(4 << 20))}, 0)
	release = sync.OnceFunc(func() { close(h.released) })
	t.Cleanup(release)
	return r, h, release
}

// loseSmall waits until two stores have some bytes and their answers are old, and then cuts off all that have them.
func (r *rig) loseSmall(data []byte) {
	holders := func() (nodes []uint32) {
		for node, dir := range r.dirs {
			segments, _ := filepath.Glob(filepath.Join(dir, "segments", "*"))
			if slices.ContainsFunc(segments, func(path string) bool {
				content, _ := os.ReadFile(path)
				return bytes.Contains(content, data)
			}) {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	r.eventually("the small file is stored", func() bool { return len(holders()) >= 2 })
	time.Sleep(2 * route.EvidenceLife)
	for _, node := range holders() {
		r.mesh.Cut(node)
	}
}

func TestASmallFileThatIsLostWhileALargeOneTakesItsTimeIsNotPublished(t *testing.T) {
	t.Parallel()
	for name, held := range map[string][]errorfs.OpKind{
		"to be stored":          {errorfs.OpStat},
		"to be read for a copy": {errorfs.OpFileReadAt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, disks, release := newRigHolding(t, held...)
			small := random(1000)
			r.put(Destination{}, "config", random(1000))
			p, err := r.Begin(t.Context(), Destination{Namespace: tiles, Protection: block.Auto}, upload.UnknownSize)
			must(t, err)
			defer p.Close()
			defer release()
			for _, f := range []struct {
				path string
				data []byte
			}{{"config", small}, {"weights", random(3 << 20)}} {
				if disks.armed.Store(name == "to be stored"); disks.armed.Load() {
					must(t, p.Add(putOf(f.path), upload.Whole{Reader: bytes.NewReader(f.data)}))
				} else {
					r.put(Destination{}, "new/"+f.path, f.data)
					must(t, p.Add(copyOf("new/"+f.path, f.path, false), nil))
				}
			}
			before := r.describe().Head
			disks.armed.Store(true)
			ended := make(chan error, 1)
			go func() { _, err := p.Commit(nil); ended <- err }()
			r.eventually("the large file is held up", disks.holding.Load)
			r.loseSmall(small)
			release()
			if err := <-ended; err == nil {
				r.wantFile("config", small) // It may, if a receipt was late and its shard went elsewhere.
			} else if head := r.describe().Head; !errs.Is(err, errs.Unavailable) || head != before {
				t.Fatalf("got %v, and the head is %d", err, head)
			}
		})
	}
}

// The test is the batcher, which is held up between the stores and the log.
func TestAnEntryWhoseReceiptsHaveAgedAsksItsStoresAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	s := r.beginSmall(t.Context(), putOf("a"), 1000)
	request, err := r.newRequest(t.Context(), s.ns, nil)
	must(t, err)
	m := &member{ns: s.ns, piece: s.describePiece(&pb.Commit{}), upload: s.upload}
	m.command.Request, m.command.Op = request.id, &pb.Command_Commit{Commit: m.piece}
	e := entriesOf([]*member{m})[0]
	must(t, r.packs.WriteAll(t.Context(), e.pack(nil)))
	r.loseSmall(s.data)
	m.done.Add(1)
	e.propose(r.Pipeline, func() {})
	if m.done.Wait(); m.result != nil || r.describe().Head != 0 {
		t.Fatalf("got %v and %v", m.result, m.err)
	}
}

func TestAnEntryThatWaitsForAStoreHoldsUpNoOtherOfItsBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{Stripe: &block.Scheme{Data: 9, Parity: 3}}, 0)
	r.put(Destination{Protection: block.Erasure}, "first", random(1000))
	wide, err := r.Begin(t.Context(), Destination{Namespace: tiles, Protection: block.Erasure}, 1000)
	must(t, err)
	defer wide.Close()
	must(t, wide.Add(putOf("wide"), upload.Whole{Reader: bytes.NewReader(random(1000))}))
	members := []*smallPublish{{Publish: wide}, r.beginSmall(t.Context(), putOf("a"), 1000)}
	var batch sync.WaitGroup
	defer batch.Wait()
	batch.Go(func() { r.inOneBatch(members, func() { r.mesh.Cut(1) }) })
	r.eventually("the copies are committed", func() bool { return r.describe().Head == 2 })
	r.mesh.Heal(1)
	batch.Wait()
	// Had the copies waited for the stripe's write to end, that would have failed.
	must(t, members[0].err)
	must(t, members[1].err)
}

func TestAPutSucceedsThoughTheStoresRefuseAnotherNamespacesPackInItsMessage(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	members := []*smallPublish{r.beginSmall(t.Context(), putOf("refused"), 1000), nil}
	recovered := members[0].ns
	other := recovered.CloneVT()
	other.Id, other.Name, other.Epoch = other.Id+1, "other", r.maps.Map().Epoch()+1
	r.maps.Merge(&clusterpb.Delta{ClusterId: r.maps.Map().ClusterID(), Since: other.Epoch - 1, Epoch: other.Epoch, Namespaces: []*clusterpb.Namespace{other}})
	p, err := r.Begin(t.Context(), Destination{Namespace: "other"}, 1000)
	must(t, err)
	defer p.Close()
	must(t, p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(random(1000))}))
	members[1] = &smallPublish{Publish: p}
	for _, disk := range r.disks {
		disk.RefuseEndedEras(func(namespace, _ uint64) bool { return namespace == recovered.Id })
	}
	if r.inOneBatch(members, func() {}); !errs.Is(members[0].err, errs.Unavailable) {
		t.Errorf("the upload from before the recovery got %v", members[0].err)
	}
	must(t, members[1].err)
}
