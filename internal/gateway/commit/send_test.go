package commit

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (r *rig) open(path string, data []byte) *read.Download {
	_, err := r.begin(path, data).Commit(nil)
	must(r.t, err)
	d, err := r.Open(r.t.Context(), read.Address{Namespace: tiles, Path: path, Range: read.Range{Length: math.MaxUint64}})
	must(r.t, err)
	r.t.Cleanup(d.Close)
	return d
}

func TestASliceThatIsWrongUnderSoundChecksumsIsRebuiltBeforeItIsSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	data := random(2*block.SliceBytes + 12_345)
	d := r.open("a", data)
	ns := r.maps.Map().Namespace(tiles)
	answer, err := r.namespaces.Ask(t.Context(), ns, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "a", Length: 1}}})
	must(t, err)
	pack := answer.Located.Places[0].Pack
	shardBytes := block.ShardBytes(pack.Scheme, len(data))
	// A wrong byte in each of the three slices.
	for _, i := range []int{0, 3, 5} {
		wrong, done := make([]byte, shardBytes), make(chan error, 1)
		copy(wrong, data[i*shardBytes:])
		wrong[shardBytes-100]++
		shard := pack.Shards[i]
		shard.Send += block.MaxSends / 2
		to := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
		store.NewClient(r.net).Start(t.Context(), to, block.NameOf(ns.Id, pack, shard), wrong, time.Minute, func(err error) { done <- err })
		must(t, <-done)
	}
	var got bytes.Buffer
	if must(t, d.Send(t.Context(), &got)); !bytes.Equal(got.Bytes(), data) {
		t.Error("wrong bytes were sent")
	}
}

func TestRangesAroundTheEndsOfSlicesComeBackEqual(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	const s = block.SliceBytes
	data := random(2*s + 7)
	r.open("a", data)
	for _, part := range []read.Range{{Offset: 1, Length: 2*s + 5}, {Offset: s - 1, Length: s + 2}, {Offset: s, Length: s}, {Offset: 2 * s, Length: 7}} {
		if got, err := r.read("a", part); err != nil || !bytes.Equal(got, data[part.Offset:][:part.Length]) {
			t.Errorf("%+v gave %d bytes and %v", part, len(got), err)
		}
	}
}

func TestADownloadWithoutAHoldFetchesAllForAReaderThatStalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	data := slices.Repeat(random(block.SliceBytes), read.AheadBytes/block.SliceBytes+2)
	d := r.open("a", data)
	r.eventually("the upload's buffer is back", func() bool { return r.limits.Buffers.InUseBytes() == 0 })
	from, to := io.Pipe()
	go func() { _ = to.CloseWithError(d.Send(t.Context(), to)) }()
	r.eventually("all is fetched", func() bool { return r.limits.Buffers.InUseBytes() >= int64(len(data)) })
	if got, err := io.ReadAll(from); err != nil || !bytes.Equal(got, data) {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
}
