package namespace

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The seeded test drives the real machine, over real tables, against a plain model. Its parts:
//
//	seeds_model_test.go    what the API promises, as whole copies of the tree
//	seeds_actions_test.go  what clients, gateways and leaders send, on time or late, once or often
//	seeds_races_test.go    the same, aimed at moments that chance alone would seldom hit
//	seeds_judge_test.go    whether each result is one that the model allows
//	seeds_batches_test.go  the same for the commits of a batch
//	seeds_txn_test.go      the same for transactions
//	seeds_branches_test.go the same for their conflicts, and for branches
//	seeds_branch_names_test.go which branch a merge or a deletion means
//	seeds_implicit_test.go that an implicit transaction is as one commit
//	seeds_memory_test.go   what keys and transaction outcomes remember
//	seeds_reads_test.go    whether every query answers as the model does
//	seeds_disks_test.go    shards, erase orders, upkeep, and what may remain at the end
//	seeds_repair_test.go   repair and re-coding
//	seeds_newer_test.go    more histories, with the fields that entries of format 2.10 lack
//	seeds_thinning_test.go more histories, with thinning, dates and folders' snapshots
//	seeds_sources_test.go  that an implicit transaction reads its refs at its own version
//
// The model leaves the machine free in when it does large work, and in nothing else. So the test looks
// inside to learn that a job, a staged commit or an expiry has happened, and then judges whether it was allowed to.

var (
	firstSeed = flag.Uint64("seeds.first", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds.count", 200, "how many seeds to run; a single one prints its log")
	// A change that should alter no result and no row is checked by comparing these lines with those of the build before it.
	printDigests = flag.Bool("seeds.digests", false, "print a digest of each seed's results, and one of its rows")
)

const (
	// Pebble slows as range deletions gather, so seeds get new tables this often.
	seedsPerTables  = 8
	maxFailures     = 5
	seedsToReachAll = 5000
)

// rarePaths must each be reached by a long run, or the test has stopped testing them.
func rarePaths() []string {
	return []string{
		"commit at once", "commit beside a fold", "staged commit published", "staged commit doomed", "staged commit aborted", "staged commit mended",
		"staged commit gave up mending", "conflict by claim", "conflict by expired deletion", "job", "spill failed", "spill after too large",
		"transaction expired", "tombstone", "kept for a pin", "hold", "key replayed", "key forgotten", "request repeated", "request forgotten",
		"pack refused", "upload skipped", "skip refused", "swap moved", "swap stale", "erase by garbage", "erase by stale verdict",
		"spill planned again", "spill failed by a later commit", "commit held up",
		"spill over other commits", "jobs full", "jobs share an entry", "large condition refused", "source sought", "write answered by its job",
		"key replayed for a transaction", "fate forgotten", "expiry beside a command", "patience renewed", "pack too weak",
		"dead file inline", "versions share an entry", "batch cut short", "batch's packs refused",
		"replacement made", "replacement refused", "shard faulty", "re-coded", "sliced", "sliced twice", "disk wiped", "fallback ended", "fallback was repaired",
		"resolved by ours", "resolved by theirs", "resolved by writing again", "resolved in pieces", "ours puts a file back", "condition outlasts ours",
		"branch merged", "branch behind retention", "branch's name used again", "name refused to a branch", "name refused to a snapshot",
		"former branch meant by its ID", "former branch meant by its key", "branch's ID asked for", "snapshot made again",
	}
}

func TestRandomHistoriesKeepWhatIsNeededAndNothingElse(t *testing.T) {
	reached := runSeeds(t, func(*sim) {})
	if t.Failed() || *seedCount < seedsToReachAll {
		return
	}
	t.Log("Seeds that reached each rare path:")
	for _, path := range rarePaths() {
		if t.Logf("%8d  %s", reached[path], path); reached[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestRandomHistoriesGoOnFromAPredecessorsVersions(t *testing.T) {
	runSeeds(t, func(s *sim) {
		s.origin = oneOf[uint64](s, 2, 3, 40)
		s.oldest, s.history = s.origin, slices.Repeat(s.history, int(s.origin)+1)
	})
}

// runSeeds returns how many seeds reached each rare path.
func runSeeds(t *testing.T, prepare func(*sim)) map[string]int {
	var (
		taken, failures atomic.Uint64
		mu              sync.Mutex
		workers         sync.WaitGroup
	)
	reached, entries := map[string]int{}, 0
	runSome := func(db *tables.DB, from, to uint64) {
		for seed := from; seed < to; seed++ {
			s := newSim(db, seed)
			prepare(s)
			err := s.run()
			if *seedCount == 1 {
				t.Logf("work per piece: %d\n%s", s.pieceWork, s.story())
			}
			if err != nil {
				failures.Add(1)
				t.Errorf("seed %d, entry %d: %v\nreplay with: make seeds FIRST=%d SEEDS=1", seed, s.index(), err, seed)
			}
			mu.Lock()
			if *printDigests {
				fmt.Println("digests", t.Name(), seed, s.digests())
			}
			for path := range s.reached {
				reached[path]++
			}
			entries += len(s.log)
			mu.Unlock()
		}
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failures.Load() < maxFailures {
				from := taken.Add(seedsPerTables) - seedsPerTables
				if from >= *seedCount {
					return
				}
				db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
				if err == nil {
					runSome(db, *firstSeed+from, *firstSeed+min(from+seedsPerTables, *seedCount))
					err = db.Close()
				}
				if err != nil {
					failures.Add(1)
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d entries.", *seedCount, entries)
	return reached
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(4) {
		first, second := newSim(openTables(t), seed), newSim(openTables(t), seed)
		if errFirst, errSecond := first.run(), second.run(); errFirst != nil || errSecond != nil || first.story() != second.story() {
			t.Fatalf("seed %d ran differently the second time, or failed: %v, %v", seed, errFirst, errSecond)
		}
	}
}

// replica is a machine with a batch that stays open over several entries.
type replica struct {
	db        *tables.DB
	group     uint64
	pieceWork int
	machine   *Machine
	batch     *tables.Batch
}

func (r *replica) found(origin uint64) {
	r.batch = r.db.Batch(r.group)
	SeedAt(r.batch, firstSimSettings(), origin, 0)
	mustHold(r.batch.Commit())
	r.batch.Close()
	r.batch = r.db.Batch(r.group)
	r.restart()
}

func (r *replica) flush() {
	r.machine.Finish(r.batch)
	mustHold(r.batch.Commit())
	r.batch.Close()
	r.batch = r.db.Batch(r.group)
}

// restart forgets all that is not in the rows. It follows a flush.
func (r *replica) restart() {
	machine, err := Open(&r.batch.Reader)
	mustHold(err)
	r.machine, machine.pieceWork = machine, r.pieceWork
}

// dump returns all rows as they are stored. It follows a flush.
func (r *replica) dump() (all []byte) {
	rows := r.batch.Scan([]byte{1}, []byte{0xff})
	defer rows.Close()
	for ; rows.Valid(); rows.Next() {
		all = append(append(all, rows.Key()...), rows.Raw()...)
	}
	return all
}

// logged is an entry and what came of it.
type logged struct {
	entry   []byte
	command *pb.Command
	result  *pb.Result
	rows    []byte // after some entries
}

// sim is the run of one seed.
type sim struct {
	replica
	*model
	*rand.Rand
	disks    disks
	log      []logged
	inFlight []*pb.Command
	// Each seed has its own few paths and blocks, so that some are crowded and others are not.
	paths   []string
	blocks  int
	serial  uint64
	reached map[string]bool
	// mayCollect says that the entry that is being judged may collect: collection was behind, or had waited its turn and took it.
	mayCollect bool
	// reported says that some shard may be faulty.
	reported bool
	// member is set while a command of a batch is judged.
	member *member
	// newer is nil in the histories that draw nothing of seeds_newer_test.go.
	newer *newer
}

func newSim(db *tables.DB, seed uint64) *sim {
	s := &sim{model: newModel(), Rand: rand.New(rand.NewPCG(seed, 0)), disks: newDisks(), reached: map[string]bool{}}
	s.replica = replica{db: db, group: 2*seed + 1, pieceWork: oneOf(s, 1, 2, 4, 8, 16, 40, pieceWork)}
	return s
}

// broken is how a check ends a seed.
type broken string

func breakf(format string, args ...any) { panic(broken(fmt.Sprintf(format, args...))) }

func mustHold(err error) {
	if err != nil {
		breakf("%v", err)
	}
}

func (s *sim) run() (err error) {
	defer func() {
		s.batch.Close()
		for _, view := range s.disks.staleViews {
			view.Close()
		}
		switch cause := recover().(type) {
		case nil:
		case broken:
			err = fmt.Errorf("%s", cause)
		default:
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	s.found(s.origin)
	s.act()
	s.checkAll()
	s.log[len(s.log)-1].rows = s.dump()
	s.releaseAll()
	s.checkNothingRemains()
	s.log[len(s.log)-1].rows = s.dump()
	s.checkTwin()
	return nil
}

// index is that of the last entry.
func (s *sim) index() uint64 { return uint64(len(s.log)) }

// apply puts a command in the log. The wall clock is wild, and a new leader's logged time may lag.
func (s *sim) apply(command *pb.Command) *pb.Result {
	if s.member != nil {
		return s.member.result
	}
	for _, t := range s.open {
		t.whole, t.readable, t.mayWait = false, false, true
		if commit := cmp.Or(t.waiting, command).GetCommitTransaction(); commit.GetTransaction() == t.ref {
			s.lookAtPacks(t, commit.OnConflict)
		}
	}
	before := s.machine.header.CloneVT()
	if s.thinning != nil {
		s.moveWallClock()
	} else {
		s.unixMs = int64(s.Uint64()) >> s.IntN(64)
	}
	entry := NewEntry(level.Newest, s.nowMs, fuzztest.Encode(command))
	entry.UnixMs = s.unixMs
	if s.machine.header.LoggedMs == s.nowMs && s.oneIn(8) {
		entry.LoggedMs = s.Uint64N(s.nowMs + 1)
	}
	s.stampNewer(entry)
	data, _ := entry.MarshalVT()
	s.log = append(s.log, logged{entry: data, command: command})
	result := s.machine.Apply(s.batch, s.index(), data).CloneVT()
	s.log[len(s.log)-1].result = result
	after := s.machine.header
	waited := after.Head >= before.CollectedHead+commitsPerCollection || after.LoggedMs >= before.CollectedMs+leastWaitMs/2
	s.mayCollect = before.Behind || waited && (after.CollectedMs != before.CollectedMs || after.CollectedHead != before.CollectedHead)
	mustHold(s.batch.Err())
	return result
}

// endBatch commits, which makes the garbage of its entries proof.
func (s *sim) endBatch() {
	s.flush()
	s.orderGarbage(s.machine.TakeGarbage().Dropped)
	if s.oneIn(10) {
		s.restart()
	}
}

// checkTwin feeds the log to a second replica, which batches and restarts at other places.
func (s *sim) checkTwin() {
	twin := replica{db: s.db, group: s.group + 1, pieceWork: s.pieceWork}
	defer func() { twin.batch.Close() }()
	twin.found(s.origin)
	batchEntries := oneOf(s, 1, 4, 30, 1000)
	for i, first := range s.log {
		if result := twin.machine.Apply(twin.batch, uint64(i+1), first.entry); !alike(result, first.result) {
			breakf("at entry %d a second replica says %v, and the first said %v", i+1, result, first.result)
		}
		if first.rows == nil && !s.oneIn(batchEntries) {
			continue
		}
		if twin.flush(); first.rows != nil && !bytes.Equal(twin.dump(), first.rows) {
			breakf("after entry %d a second replica has other rows", i+1)
		}
		if s.oneIn(8) {
			twin.restart()
		}
	}
}

func (s *sim) digests() string {
	results, rows := xxh3.New(), xxh3.New()
	for _, l := range s.log {
		_, _ = results.Write(fuzztest.Encode(l.result))
		_, _ = rows.Write(l.rows)
	}
	return fmt.Sprintf("%d %016x %016x", len(s.log), results.Sum64(), rows.Sum64())
}

func (s *sim) story() string {
	var story strings.Builder
	for i, l := range s.log {
		command := l.command.CloneVT()
		for _, pack := range slices.Concat(command.GetCommit().GetPacks(), command.GetSwap().GetPacks()) {
			for _, b := range pack.Blocks {
				b.Sha256 = b.Sha256[:1]
			}
		}
		for _, change := range command.GetCommit().GetChanges() {
			for _, b := range change.Blocks {
				b.Sha256 = b.Sha256[:1]
			}
		}
		if id := command.Request; id != nil {
			command.Request = &varvepb.RequestId{BirthMs: id.BirthMs, Nonce: bytes.TrimLeft(id.Nonce, "0")}
		}
		fmt.Fprintf(&story, "%d: %v\n\t=> %v %v\n", i+1, command, l.result.GetOutcome(), l.result.GetError())
	}
	return story.String()
}

func (s *sim) oneIn(n int) bool { return s.IntN(n) == 0 }

func oneOf[T any](s *sim, choices ...T) T { return choices[s.IntN(len(choices))] }

// keysOf gives a map an order, which a seed needs in order to replay.
func keysOf[K string | uint64, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

type marshaller interface{ MarshalVT() ([]byte, error) }

// alike is several times faster than proto.Equal, and as good while no map has two entries.
func alike[T marshaller](a, b T) bool {
	x, _ := a.MarshalVT()
	y, _ := b.MarshalVT()
	return bytes.Equal(x, y)
}
