//go:build long

package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// sizedRig is a namespace of so many one-block files, alone in tables on a real disk, that keeps only its head.
type sizedRig struct {
	*rig
	files int
}

const (
	deadBlocks     = 1000
	sizedFileBytes = 16
)

func newSizedRig(t *testing.T, files int) sizedRig {
	db, err := tables.Open(tables.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	b := sizedRig{rigOn(t, db, 7), files}
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	keepOne := &varvepb.Settings{KeepVersions: new(uint64(1)), KeepForMs: new(uint64(0))}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: keepOne}}), 0)
	for first := 0; first < files; first += deadBlocks {
		b.writeSome(func(i int) int { return first + i })
	}
	b.collectAll()
	return b
}

// writeSome commits new bytes for deadBlocks files, two to a pack, as small publishes would leave them.
func (b sizedRig) writeSome(file func(i int) int) {
	commit := &pb.Commit{}
	for i := range deadBlocks {
		n := file(i)
		commit.Changes = append(commit.Changes, put(fmt.Sprintf("%03d/%07d", n/1000, n), fmt.Sprintf("%0*x", sizedFileBytes, rand.Uint64())))
	}
	for pair := range slices.Chunk(commit.Changes, 2) {
		commit.Packs = append(commit.Packs, b.pack([]*blockpb.Block{pair[0].Blocks[0], pair[1].Blocks[0]}, three()...))
	}
	head := b.machine.Progress().Head
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: commit}}), head+1)
}

// collectAll returns the work that it took, by the count that bounds an entry.
func (b sizedRig) collectAll() (work int) {
	for more := true; more; work += b.work {
		more = b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}).More
	}
	return work
}

// killAndCollect overwrites files that are scattered over the whole tree, and times only what follows.
func (b sizedRig) killAndCollect() (time.Duration, int) {
	stride := b.files / deadBlocks
	b.writeSome(func(i int) int { return i*stride + rand.N(stride) })
	before, start := b.machine.Progress().StoredBytes, time.Now()
	work := b.collectAll()
	took := time.Since(start)
	if freed := before - b.machine.Progress().StoredBytes; freed != deadBlocks*sizedFileBytes {
		b.t.Fatalf("%d bytes were collected", freed)
	}
	return took, work
}

func TestScaleCollectingAThousandBlocksCostsAtMostTwiceAsMuchAtAMillionFilesAsAtTenThousand(t *testing.T) {
	const rounds = 201
	rigs := [2]sizedRig{newSizedRig(t, 10_000), newSizedRig(t, 1_000_000)}
	var took [2][]time.Duration
	var work [2]int
	for round := range rounds {
		for turn := range 2 {
			which := (round + turn) % 2
			d, w := rigs[which].killAndCollect()
			took[which], work[which] = append(took[which], d), work[which]+w
		}
	}
	slices.Sort(took[0])
	slices.Sort(took[1])
	few, many := took[0][rounds/2], took[1][rounds/2]
	t.Logf("medians of %d: %v and %v, a ratio of %.2f; rows touched, on average: %d and %d",
		rounds, few, many, float64(many)/float64(few), work[0]/rounds, work[1]/rounds)
	if many > 2*few {
		t.Error("the ratio is over 2")
	}
}
