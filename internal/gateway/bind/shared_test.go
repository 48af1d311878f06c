package bind

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const queryTime = 10 * time.Millisecond

func shortOfCores() float64 { return 1 }

// readAll starts a read every 100 µs, each with a file of its own.
func readAll(count int, read func(file *pb.Locate)) {
	var readers sync.WaitGroup
	for i := range count {
		readers.Go(func() { read(&pb.Locate{Path: fmt.Sprint(i)}) })
		time.Sleep(100 * time.Microsecond)
	}
	readers.Wait()
}

func TestReadsShareOnlyAQueryThatLeavesAfterTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sharedQueries{strain: shortOfCores}
		var sent atomic.Uint64
		readAll(1000, func(file *pb.Locate) {
			before, came := sent.Load(), time.Now()
			q, place, err := s.ask(t.Context(), topic{}, file, func(_ context.Context, q *sharedQuery) {
				q.answer = &pb.Answer{DatedVersion: sent.Add(1)}
				time.Sleep(queryTime)
			})
			if took := time.Since(came); err != nil || q.files[place] != file || q.answer.DatedVersion <= before || took > queryTime+longestGathering {
				t.Errorf("a read that came after query %d had %v after %v: %v", before, q.answer, took, err)
			}
		})
		if sent.Load() > 60 || len(s.last) > 0 {
			t.Errorf("%d queries were sent, and %d are remembered", sent.Load(), len(s.last))
		}
	})
}

func TestASharerThatLeavesOrLosesItsRightsDoesNotFailTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sharedQueries{strain: shortOfCores}
		readAll(100, func(file *pb.Locate) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			want := errs.NotFound
			if file.Path == "1" {
				ctx, want = route.WithPermit(ctx, func() error { return errs.New(errs.Denied, "revoked") }), errs.Denied
				cancel()
			}
			_, _, err := s.ask(ctx, topic{}, file, func(ctx context.Context, q *sharedQuery) {
				time.Sleep(queryTime)
				if q.err = errs.New(errs.NotFound, "deleted"); ctx.Err() != nil || route.Permitted(ctx) != nil {
					q.err = errs.New(errs.Invalid, "it is one caller's query")
				}
			})
			if errs.Code(err) != want {
				t.Errorf("read %s gave %v", file.Path, err)
			}
		})
	})
}

func TestAFileInDisputeFailsItsNeighboursOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sharedQueries{strain: shortOfCores}
		failures := func() int32 {
			var failed atomic.Int32
			readAll(100, func(file *pb.Locate) {
				_, _, err := s.ask(t.Context(), topic{}, file, func(_ context.Context, q *sharedQuery) {
					time.Sleep(queryTime)
					for _, file := range q.files {
						if file.Path == "50" {
							q.err = errs.New(errs.Unavailable, "the replicas differ")
						}
					}
				})
				if err != nil {
					failed.Add(1)
				}
			})
			return failed.Load()
		}
		first, second := failures(), failures()
		time.Sleep(apartFor)
		if later := failures(); first < 2 || second != 1 || later < 2 {
			t.Errorf("%d reads failed, then %d, and much later %d", first, second, later)
		}
	})
}

func TestOnlyACrowdOfReadsOfSeveralNamespacesWaitsForABeat(t *testing.T) {
	for _, c := range []struct {
		reads, topics int
		waits         bool
	}{{crowdedReads, crowdedTopics, true}, {crowdedReads - 1, crowdedTopics, false}, {10 * crowdedReads, crowdedTopics - 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			var beats atomic.Int32
			s := sharedQueries{piggyback: piggyback{sendHeld: func() { beats.Add(1) }}}
			for range 1000 {
				s.arrivals.Note(time.Now())
			}
			out := map[*sharedQuery]topic{}
			for i := range c.reads {
				about := topic{ref: fmt.Sprint(i % c.topics), piggybacks: true}
				q, _, _, _ := s.join(about, nil)
				out[q] = about
			}
			q, _, _, _ := s.join(topic{piggybacks: true}, nil)
			time.Sleep(readBeat)
			if synctest.Wait(); (q.held != nil) != c.waits || (beats.Load() == 1) != c.waits {
				t.Errorf("%+v: the next query is held as %v, and there were %d beats", c, q.held, beats.Load())
			}
			for q, about := range out {
				s.end(about, q)
			}
			if s.reads != 1 {
				t.Errorf("%+v: %d reads are counted, with one left", c, s.reads)
			}
		})
	}
}

func TestReadsThatAreOnlyFarAwayWaitForNoOtherQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const far = 200 * time.Millisecond
		var s sharedQueries
		var readers sync.WaitGroup
		for i := range 500 {
			readers.Go(func() {
				came := time.Now()
				_, _, err := s.ask(t.Context(), topic{}, &pb.Locate{}, func(context.Context, *sharedQuery) { time.Sleep(far) })
				if took := time.Since(came); took != far || err != nil {
					t.Errorf("read %d took %v: %v", i, took, err)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		readers.Wait()
	})
}
