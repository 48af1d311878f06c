package consensus

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// passingTable is one that no tally has.
const passingTable = 'p'

// grow gives replicas the same rows behind their backs, which take several times the least log's limit and lie in many files.
// They must have no tallies yet.
func (c *cluster) grow(group uint64, nodes ...int) {
	c.t.Helper()
	for _, n := range nodes {
		h, random := c.host(n), rand.NewChaCha8([32]byte{})
		r := h.replica(group)
		r.applying.Lock()
		for file := range 24 {
			batch := h.db.Batch(group)
			for row := range 32 {
				value := make([]byte, 1<<10)
				_, _ = random.Read(value)
				batch.PutValue([]byte{'x', byte(file), byte(row)}, value)
			}
			if file == 0 {
				batch.PutValue([]byte{passingTable, 0}, nil)
			}
			must(c.t, batch.Commit())
			batch.Close()
			frozen, err := h.db.Freeze(c.t.Context(), group)
			must(c.t, err)
			frozen.Close()
		}
		r.applying.Unlock()
	}
}

// largeCluster has a group whose replicas keep tallies. They compare only when a test has them do so.
func largeCluster(t *testing.T, nodes int) *cluster {
	c := newCluster(t, nodes, Config{
		CompareEvery: 1000 * time.Hour, MaxLogBytes: leastMaxLogBytes, KeptLogBytes: 64 << 20, AtLevelThree: always, Passing: []byte{passingTable},
	})
	c.found(1, 1, 2, 3)
	c.commit(1, 1, 0)
	c.verify(1, 1, 2, 3)
	c.grow(1, 1, 2, 3)
	c.recount(1, 2, 3)
	return c
}

// recount has replicas go through a whole round.
func (c *cluster) recount(nodes ...int) {
	for _, n := range nodes {
		h := c.host(n)
		goal := h.Soundness().Recounts + 1
		c.eventually("the rows are counted anew", func() bool {
			h.replica(1).takeRecountTurn(recountTurn{})
			return h.Soundness().Recounts >= goal
		})
	}
}

// wantTrueTally holds a replica's tally against a count of all its rows.
func (c *cluster) wantTrueTally(n int) {
	c.t.Helper()
	h := c.host(n)
	r := h.replica(1)
	r.applying.Lock()
	claimed, rows := r.claim(), h.db.View(1)
	r.applying.Unlock()
	defer rows.Close()
	var counted tables.Sum
	var hasher tables.Hasher
	for key, raw := range rows.Unsorted(1) {
		if key[0] != passingTable {
			counted = counted.Plus(hasher.Of(key, raw))
		}
	}
	if claimed.tally == nil || claimed.whole != counted || claimed.corrections > 0 {
		c.t.Fatalf("node %d has the tally %+v, and its rows add up to %+v", n, claimed, counted)
	}
}

func (c *cluster) compareRoutinely() {
	c.host(c.leader(1)).replica(1).proposeRoutineCheckpoint(func(any, error) {})
}

func TestATallyStaysTrueUnderLoadThroughRecountsAndCrashes(t *testing.T) {
	c := largeCluster(t, 3)
	stop := c.load([]uint64{1}, 4, 100)
	for n := 1; n <= 3; n++ {
		for range 3 { // The rows that commands write lie first, and are then behind the count.
			c.host(n).replica(1).takeRecountTurn(recountTurn{})
		}
		c.commit(1, 5, 0)
		must(t, c.host(n).Flush(t.Context()))
		c.crash(n, 50, nil)
		c.start(n)
		r := c.host(n).replica(1)
		r.applying.Lock()
		goesOn := r.tally.recountedTo != nil
		r.applying.Unlock()
		if !goesOn {
			t.Errorf("node %d begins its round anew", n)
		}
		c.recount(n)
		c.wantTrueTally(n)
	}
	stop()
	c.verify(1, 1, 2, 3)
}

func TestARoutineCheckpointOfALargeGroupReadsNoRows(t *testing.T) {
	c := largeCluster(t, 3)
	c.commit(1, 5, 0)
	for n := 1; n <= 3; n++ {
		p := &c.host(n).integrity.pacer
		p.mu.Lock()
		p.next = time.Now().Add(time.Hour) // No hashing would end.
		p.mu.Unlock()
	}
	c.eventually("all agree", func() bool {
		c.compareRoutinely()
		return c.host(1).Soundness().Agreements*c.host(2).Soundness().Agreements*c.host(3).Soundness().Agreements > 0
	})
	if count := c.sum(mismatches); count != 0 {
		t.Fatalf("%d mismatches", count)
	}
}

func TestRowsThatGoWrongInALargeReplicaAreFoundAndOutvoted(t *testing.T) {
	t.Parallel()
	for name, find := range map[string]func(c *cluster, odd int){
		"by a recount":            func(c *cluster, odd int) { c.recount(odd) },
		"by a checkpoint of rows": func(c *cluster, _ int) { c.host(c.leader(1)).CompareSoon(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := largeCluster(t, 3)
			odd, _ := others(c.leader(1))
			c.tamper(odd, 1)
			find(c, odd)
			c.awaitStopped(odd, 1, "differ from those of a majority")
			c.commit(1, 1, 0)
		})
	}
}

func TestARoutineCheckpointFindsAWrongRowAmongThoseThatNoTallyHas(t *testing.T) {
	c := largeCluster(t, 3)
	odd, _ := others(c.leader(1))
	batch := c.host(odd).db.Batch(1)
	batch.Delete([]byte{passingTable, 0})
	must(t, batch.Commit())
	batch.Close()
	c.compareRoutinely()
	c.awaitStopped(odd, 1, "differ from those of a majority")
}

func TestAReplicaThatHasHadToGiveItsTallyUpIsCountedAgainAtOnce(t *testing.T) {
	c := newCluster(t, 1, Config{CompareEvery: 10 * time.Minute, MaxLogBytes: leastMaxLogBytes, AtLevelThree: always})
	c.found(1, 1)
	c.commit(1, 1, 0)
	c.grow(1, 1)
	r := c.host(1).replica(1)
	c.recount(1)
	r.applying.Lock()
	defer r.applying.Unlock()
	closed := c.host(1).db.Batch(1)
	closed.Close()
	r.tallyBatch(closed, r.rows.Index) // It can tell of no changes.
	if r.claim().tally != nil || !r.lostTally.Load() {
		t.Error("the tally is still believed, or nobody will count the rows")
	}
}

func TestTalliesThatAreAllWrongLeaveAMajority(t *testing.T) {
	c := largeCluster(t, 3)
	for n := 1; n <= 3; n++ {
		c.tamper(n, 1)
		batch := c.host(n).db.Batch(1)
		batch.PutValue([]byte("tampered"), nil) // The same on all.
		must(t, batch.Commit())
		batch.Close()
	}
	first, second := others(c.leader(1))
	c.recount(first)
	c.awaitStopped(first, 1, "differ from those of a majority")
	c.recount(second, c.leader(1))
	c.commit(1, 1, 0)
}

func TestALargeReplicaIsCountedByItselfAndASmallOneKeepsNoTally(t *testing.T) {
	c := newCluster(t, 1, Config{CompareEvery: testCompareEvery, MaxLogBytes: leastMaxLogBytes, AtLevelThree: always, Passing: []byte{passingTable}})
	c.found(1, 1)
	c.found(2, 1)
	c.commit(2, 1, 0)
	c.commit(1, 1, 0)
	c.grow(1, 1)
	c.commit(1, 1, 0)
	c.eventually("it is counted twice", func() bool { return c.host(1).Soundness().Recounts >= 2 })
	c.wantTrueTally(1)
	if c.host(1).replica(2).fitTally(c.host(1).RowsBytes(2)) != nil {
		t.Error("the small one has a tally")
	}
}

func (c *cluster) piecesOn(n int) (copies []tables.Copy, pieces int) {
	db := c.host(n).db
	copies, err := db.Copies()
	must(c.t, err)
	for _, each := range copies {
		arrived, _ := db.Pieces(each)
		pieces += len(arrived)
	}
	return copies, pieces
}

// addHeldLearner has node 4 join, with its slots for pieces all taken. Each call of the result lets one piece in.
func (c *cluster) addHeldLearner() (letIn func()) {
	h := c.host(4)
	for range maxArrivingPieces {
		h.arrivals.slots <- struct{}{}
	}
	must(c.t, h.Join(1, id(4)))
	c.change((*Host).AddLearner, 1, id(4))
	return func() {
		_, before := c.piecesOn(4)
		c.eventually("a piece arrives", func() bool {
			<-h.arrivals.slots
			h.arrivals.slots <- struct{}{}
			_, now := c.piecesOn(4)
			return now > before
		})
	}
}

func TestALargeSnapshotGoesOnAfterItsReceiverHasRestarted(t *testing.T) {
	c := largeCluster(t, 4)
	stop := c.load([]uint64{1}, 2, 100)
	letIn := c.addHeldLearner()
	letIn()
	letIn()
	c.eventually("the leader knows of them", func() bool { letIn(); _, pieces := c.piecesOn(4); return pieces >= 3 })
	before, _ := c.piecesOn(4)
	c.stop(4)
	c.mesh.Cut(4)
	c.start(4)
	if after, pieces := c.piecesOn(4); pieces < 3 || after[0] != before[0] {
		t.Fatalf("%d pieces of %v are left", pieces, after)
	}
	// A copy that began anew would drop these first.
	h := c.host(4)
	for range maxArrivingPieces {
		h.arrivals.slots <- struct{}{}
	}
	c.mesh.Heal(4)
	_, kept := c.piecesOn(4)
	c.eventually("the next piece arrives", func() bool {
		<-h.arrivals.slots
		h.arrivals.slots <- struct{}{}
		now, pieces := c.piecesOn(4)
		if len(now) != 1 || now[0] != before[0] {
			t.Fatalf("the copy %v has become %v", before, now)
		}
		return pieces > kept
	})
	for range maxArrivingPieces {
		<-h.arrivals.slots
	}
	c.eventually("it has the rows", func() bool { return c.status(4, 1).Applied > 0 })
	stop()
	c.verify(1, 1, 2, 3, 4)
	c.wantTrueTally(4)
	c.eventually("the pieces are gone", func() bool { copies, _ := c.piecesOn(4); return len(copies) == 0 })
}

func TestACopyOfWrongRowsDoesNotInheritTheTallyThatHidesThem(t *testing.T) {
	c := largeCluster(t, 4)
	source := c.leader(1)
	c.tamper(source, 1)
	must(t, c.host(4).Join(1, id(4)))
	c.change((*Host).AddLearner, 1, id(4))
	for _, n := range []int{4, source} {
		c.eventually("the wrong rows are outvoted", func() bool {
			err := c.status(n, 1).Stopped
			return err != nil && strings.Contains(err.Error(), "differ from those of a majority")
		})
	}
}

func TestNothingIsTalliedOrSentInPiecesBelowLevelThree(t *testing.T) {
	c := newCluster(t, 4, Config{CompareEvery: testCompareEvery, MaxLogBytes: leastMaxLogBytes})
	c.found(1, 1, 2, 3)
	c.commit(1, 1, 0)
	c.verify(1, 1, 2, 3)
	c.commit(1, 100, 8<<10)
	for range maxArrivingPieces {
		c.host(4).arrivals.slots <- struct{}{}
	}
	must(t, c.host(4).Join(1, id(4)))
	c.change((*Host).AddLearner, 1, id(4))
	c.verify(1, 1, 2, 3, 4)
	c.awaitAgreements(2, 1, 2, 3)
	for n := 1; n <= 4; n++ {
		rows := c.host(n).db.View(1)
		if _, has := rows.Value([]byte(tallyKey)); has {
			t.Errorf("node %d has a tally", n)
		}
		rows.Close()
	}
}
