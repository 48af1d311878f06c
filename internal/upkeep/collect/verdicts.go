package collect

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	verdictWait  = pb.Verdict_VERDICT_WAIT
	verdictKeep  = pb.Verdict_VERDICT_KEEP
	verdictErase = pb.Verdict_VERDICT_ERASE

	verdictTimeout = 2 * time.Second
	// A node that lets a question time out is not asked for this long, so that it costs one wait and not one a namespace.
	shunFor = 5 * time.Second
	// hintLife is how long a replica is taken to follow, or to lag.
	hintLife = time.Minute
	maxHints = 1 << 16
)

// judges gets rule 5's verdicts from replicas. What it remembers only chooses whom it asks.
type judges struct {
	Config

	mu      sync.Mutex
	shunned map[uint32]time.Time // by node, until when
	hints   map[replicaOn]hint
}

// replicaOn is a node's replica of a namespace.
type replicaOn struct {
	namespace uint64
	node      uint32
}

// standing orders replicas: a leader has better things to do, and one that lags has little to say.
type standing int

const (
	following standing = iota
	perhapsLeading
	lagging
)

type hint struct {
	standing standing
	until    time.Time
}

func newJudges(c Config) *judges {
	return &judges{Config: c, shunned: map[uint32]time.Time{}, hints: map[replicaOn]hint{}}
}

// firstWord returns one replica's verdicts on some of a namespace's shards, or nil if none answers.
func (j *judges) firstWord(ctx context.Context, names []block.ShardName) []pb.Verdict {
	ns := j.Maps.Map().NamespaceByID(names[0].Namespace)
	if ns.GetTombstone() != nil || ns == nil && j.archived(ctx, names[0].Namespace) {
		return slices.Repeat([]pb.Verdict{verdictErase}, len(names))
	}
	for _, verdicts := range j.canvass(ctx, ns, 1, &names, false) {
		return verdicts
	}
	return nil
}

// freshWord is firstWord from the leader. A replica that has just restarted still says to keep what it has yet to let go again.
func (j *judges) freshWord(ctx context.Context, names []block.ShardName) []pb.Verdict {
	ns := j.Maps.Map().NamespaceByID(names[0].Namespace)
	if ns == nil || ns.Tombstone != nil {
		return j.firstWord(ctx, names)
	}
	judge := &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: encodeNames(names)}}}
	ctx, cancel := context.WithTimeout(ctx, j.Meta.Timeout(ns, judge, verdictTimeout))
	defer cancel()
	answer, _, err := j.Meta.Query(ctx, ns, judge)
	if err != nil || len(answer.Verdicts) != len(names) {
		return nil
	}
	return answer.Verdicts
}

// ruling sorts the shards in a trash.
type ruling struct{ erase, keep, undecided []block.ShardName }

// secondWord says to erase what two distinct replicas say so of. One of the two is then not the replica whose
// word trashed the shard, and nobody has to remember which that was. A group of one has only itself.
func (j *judges) secondWord(ctx context.Context, names []block.ShardName) (r ruling) {
	ns := j.Maps.Map().NamespaceByID(names[0].Namespace)
	if ns.GetTombstone() != nil || ns == nil && j.archived(ctx, names[0].Namespace) {
		if j.Meta.DeletionIsSeconded(ctx, names[0].Namespace) {
			return ruling{erase: names}
		}
		return ruling{undecided: names}
	}
	needed, words := min(2, len(ns.GetReplicas())), map[block.ShardName]int{}
	r.undecided = names
	for replica, verdicts := range j.canvass(ctx, ns, needed, &r.undecided, true) {
		asked := r.undecided
		r.undecided = nil
		for i, name := range asked {
			if verdicts[i] == verdictErase {
				words[name]++
			}
			switch {
			case verdicts[i] == verdictKeep:
				r.keep = append(r.keep, name)
			case words[name] == needed:
				r.erase = append(r.erase, name)
			default:
				r.undecided = append(r.undecided, name)
			}
		}
		if slices.ContainsFunc(verdicts, func(v pb.Verdict) bool { return v != verdictErase }) {
			j.note(replicaOn{ns.Id, replica.Peer().Node}, lagging)
		}
		if len(r.undecided) == 0 {
			break
		}
	}
	return r
}

// archived is for a namespace that the map lacks: this store may have been away for as long as its tombstone was there.
func (j *judges) archived(ctx context.Context, id uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	return j.Meta.Archived(ctx, id)
}

// canvass yields the verdicts of each replica that gives any, once, on the names as they then are. The store's other work waits
// meanwhile. So replicas that are slow get the longer wait that they have turned out to need only if too few others have answered.
// Verdicts are final if shards are to be erased on them.
func (j *judges) canvass(ctx context.Context, ns *clusterpb.Namespace, needed int, names *[]block.ShardName, final bool,
) iter.Seq2[consensus.ReplicaID, []pb.Verdict] {
	return func(yield func(consensus.ReplicaID, []pb.Verdict) bool) {
		var slow []consensus.ReplicaID
		question := func() *pb.Judge { return &pb.Judge{Names: encodeNames(*names), Final: final} }
		heard := map[uint64]bool{}
		for _, replica := range j.inOrder(ns) {
			if verdicts, late := j.ask(ctx, ns, replica, question(), verdictTimeout, heard); late {
				slow = append(slow, replica)
			} else if verdicts != nil {
				needed--
				if !yield(replica, verdicts) {
					return
				}
			}
		}
		for _, replica := range slow {
			wait := j.Meta.Timeout(ns, &pb.Query{Op: &pb.Query_Judge{}}, verdictTimeout)
			if needed <= 0 || wait == verdictTimeout || j.Net.Suspect(replica.Peer().Node) {
				continue
			}
			if verdicts, _ := j.ask(ctx, ns, replica, question(), wait, heard); verdicts != nil {
				j.pardon(slow)
				needed--
				if !yield(replica, verdicts) {
					return
				}
			}
		}
	}
}

// pardon follows a question that has turned out to need longer, which is no fault of those that ran out of time.
// Were any left shunned, a second word that comes next would find too few to ask.
func (j *judges) pardon(replicas []consensus.ReplicaID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, replica := range replicas {
		delete(j.shunned, replica.Peer().Node)
	}
}

// ask returns nil for no answer, and says whether that was for want of time. heard has the origins of the rows that have answered,
// and whether those are in dispute. Such rows and their copy have one word between them.
func (j *judges) ask(ctx context.Context, ns *clusterpb.Namespace, replica consensus.ReplicaID, judge *pb.Judge, wait time.Duration,
	heard map[uint64]bool,
) (_ []pb.Verdict, late bool) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	answer, err := j.Meta.QueryReplica(ctx, ns, uint64(replica), &pb.Query{Op: &pb.Query_Judge{Judge: judge}})
	if err == nil && len(answer.Verdicts)*block.ShardNameBytes == len(judge.Names) {
		if disputed, again := heard[answer.Origin]; again && (disputed || answer.Disputed) {
			return nil, false
		}
		heard[answer.Origin] = answer.Disputed
		return answer.Verdicts, false
	}
	j.Log.Debug("a replica gave no verdict", "namespace", ns.Name, "replica", replica, "error", err)
	late = errors.Is(ctx.Err(), context.DeadlineExceeded)
	if late {
		j.note(replicaOn{ns.Id, replica.Peer().Node}, lagging)
		j.mu.Lock()
		defer j.mu.Unlock()
		j.shunned[replica.Peer().Node] = time.Now().Add(shunFor)
	}
	return nil, late
}

// inOrder returns the replicas that are worth asking, best first. An unknown namespace, which is nil, has none.
func (j *judges) inOrder(ns *clusterpb.Namespace) (replicas []consensus.ReplicaID) {
	now := time.Now()
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, id := range ns.GetReplicas() {
		replica := consensus.ReplicaID(id)
		if node := replica.Peer().Node; now.After(j.shunned[node]) && !j.Net.Suspect(node) {
			replicas = append(replicas, replica)
		}
	}
	rand.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	slices.SortStableFunc(replicas, func(a, b consensus.ReplicaID) int {
		return cmp.Compare(j.hints[replicaOn{ns.Id, a.Peer().Node}].at(now), j.hints[replicaOn{ns.Id, b.Peer().Node}].at(now))
	})
	return replicas
}

func (h hint) at(now time.Time) standing {
	if now.After(h.until) {
		return perhapsLeading
	}
	return h.standing
}

func (j *judges) note(s replicaOn, is standing) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.hints) >= maxHints {
		clear(j.hints)
	}
	j.hints[s] = hint{is, time.Now().Add(hintLife)}
}

func encodeNames(names []block.ShardName) []byte {
	encoded := make([]byte, 0, len(names)*block.ShardNameBytes)
	for _, name := range names {
		encoded = name.Append(encoded)
	}
	return encoded
}
