package namespace

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// copyByDateAcrossSetback begins a large commit that copies from a date. Then a leader whose clock is behind commits something else.
func (b *rig) copyByDateAcrossSetback() string {
	at := func(unixMs int64, changes ...*pb.Change) {
		entry := b.entry(b.request(three(), changes...))
		entry.UnixMs = unixMs
		b.wantCode(b.applyEntry(fuzztest.Encode(entry)).Error, "")
	}
	at(2000, put("a", "first"), put("b", "second"))
	ref := b.beginWatching()
	b.writeBounded(ref, copyAt("2999-01-01", "a", "c"))
	at(1000, put("other", "later"))
	return ref
}

// The commit writes one path twice. Level 0 cannot look up the date at its base, and so takes that to have moved.
func TestTheRulesGoByTheHighestLevelThatTheLogHasAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		before, last uint32
		want         string
	}{
		"all at level 0":        {level.Zero, level.Zero, errs.Unavailable},
		"the command raises it": {level.Zero, level.One, errs.Invalid},
		"it never goes back":    {level.One, level.Zero, errs.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRigAt(t, c.before)
			ref := b.copyByDateAcrossSetback()
			b.restart()
			b.level = c.last
			b.writeBounded(ref, copyAt("2999-01-01", "b", "c"))
			b.wantCode(b.commitBounded(ref).Error, c.want)
		})
	}
}

func TestALevelThatThisBuildLacksStopsTheReplica(t *testing.T) {
	b := newRig(t)
	b.level = level.Newest + 1
	batch := b.db.Batch(b.group)
	defer batch.Close()
	if result := b.machine.Apply(batch, b.index+1, b.stamp(advancing())); batch.Err() == nil {
		t.Errorf("the entry was applied: %v", result)
	}

	later := b.db.Batch(b.group)
	defer later.Close()
	later.Put(schema.TableKey(schema.Header), &pb.Header{Level: level.Newest + 1})
	if _, err := Open(&later.Reader); err == nil {
		t.Error("the rows were opened")
	}
}

// One replica lives through the raise, and the other knows only what its rows say. Both have work open from before.
func TestReplicasAgreeWhereverTheLevelRises(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSim(openTables(t), seed)
		s.newer = drawNewer(s)
		s.newer.watches = true
		if err := s.run(); err != nil {
			t.Fatal(err)
		}
		steady := replica{db: s.db, group: s.group + 2, pieceWork: s.pieceWork}
		restless := replica{db: s.db, group: s.group + 3, pieceWork: s.pieceWork}
		steady.found(s.origin)
		restless.found(s.origin)
		raisedAt := s.IntN(len(s.log))
		for i, l := range s.log {
			data := l.entry
			if i < raisedAt {
				entry := &pb.Entry{}
				mustHold(entry.UnmarshalVT(data))
				entry.Level, entry.SinceFormat4 = level.Zero, true
				data = fuzztest.Encode(entry)
			}
			first, second := steady.machine.Apply(steady.batch, uint64(i+1), data), restless.machine.Apply(restless.batch, uint64(i+1), data)
			if err := errors.Join(steady.batch.Err(), steady.machine.leases.CheckTotals()); err != nil || !alike(first, second) {
				t.Fatalf("seed %d, entry %d, raised at %d: one replica says %v, and the other %v: %v", seed, i+1, raisedAt+1, first, second, err)
			}
			restless.flush()
			restless.restart()
		}
		if steady.flush(); !bytes.Equal(steady.dump(), restless.dump()) {
			t.Errorf("seed %d: the replicas have other rows", seed)
		}
		steady.batch.Close()
		restless.batch.Close()
	}
}
