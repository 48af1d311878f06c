package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// clocks are two replicas of one log, whose entries the test hands out.
type clocks struct {
	t     *testing.T
	db    *tables.DB
	index map[uint64]uint64
}

func withClocks(t *testing.T, test func(c clocks, a, b *replica)) {
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		c := clocks{t, db, map[uint64]uint64{}}
		for group := uint64(1); group <= 2; group++ {
			batch := db.Batch(group)
			namespace.Seed(batch, nil)
			c.commit(batch)
		}
		test(c, c.start(1), c.start(2))
	})
}

func (c clocks) commit(batch *tables.Batch) {
	defer batch.Close()
	if err := batch.Commit(); err != nil {
		c.t.Fatal(err)
	}
}

func (c clocks) start(group uint64) *replica {
	rows := c.db.View(group)
	defer rows.Close()
	r, err := (&Server{maps: cluster.NewCache()}).openReplica(group, rows)
	if err != nil {
		c.t.Fatal(err)
	}
	return r
}

func (c clocks) apply(entry []byte, replicas ...*replica) {
	for _, r := range replicas {
		batch := c.db.Batch(r.group)
		c.index[r.group]++
		r.Apply(batch, c.index[r.group], entry)
		r.Finish(batch)
		c.commit(batch)
		r.Applied()
	}
}

func (c clocks) want(r *replica, logged time.Duration) {
	c.t.Helper()
	if got := time.Duration(r.progress.LoggedMs) * time.Millisecond; got != logged {
		c.t.Fatalf("logged time is %v, want %v", got, logged)
	}
}

func entryOf(r *replica) []byte {
	return r.stamp(route.Encode(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}))
}

func TestAnElectionLosesNoLoggedTime(t *testing.T) {
	withClocks(t, func(c clocks, a, b *replica) {
		time.Sleep(time.Second)
		c.apply(entryOf(a), a, b)
		time.Sleep(time.Minute)
		c.apply(entryOf(b), a, b)
		c.want(a, time.Minute+time.Second)
	})
}

func TestLoggedTimeDoesNotLeapAfterALeaderThatHadRestarted(t *testing.T) {
	for name, seen := range map[string]bool{"whose entry was applied": true, "whose entry was not applied yet": false} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(c clocks, _, b *replica) {
				time.Sleep(time.Hour)
				a := c.start(1) // It has lost the hour, and b has not.
				renewal := entryOf(a)
				if c.apply(renewal, a); seen {
					c.apply(renewal, b)
				}
				first := entryOf(b)
				if !seen {
					c.apply(renewal, b)
				}
				c.apply(first, a, b)
				c.want(a, 0)
				time.Sleep(time.Second)
				c.apply(entryOf(b), a, b)
				c.want(a, time.Second)
			})
		})
	}
}

func TestALeadersEntriesAskForTheClustersLevel(t *testing.T) {
	withClocks(t, func(_ clocks, a, _ *replica) {
		for atLevel := uint32(level.One); atLevel <= level.Newest; atLevel++ {
			a.server.maps.Merge(cluster.NewMap(&clusterpb.Delta{ClusterId: "c", Epoch: uint64(atLevel), Level: atLevel}).Since(0))
			if entry := new(pb.Entry); entry.UnmarshalVT(a.stamp(nil)) != nil || entry.Level != atLevel {
				t.Fatalf("at level %d, the entry is %v", atLevel, entry)
			}
		}
	})
}
