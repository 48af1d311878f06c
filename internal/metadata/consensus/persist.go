package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
)

// persist sends Raft's responses only once what they vouch for is durable. Meanwhile the loop goes on,
// so a leader's entries travel while it syncs.
func (r *replica) persist(m *raftpb.Message, responses []*raftpb.Message) {
	a := raftlog.Append{Group: r.group, Entries: m.GetEntries(), Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	ballot, start := r.beginBallot(a), r.start
	if r.announced {
		responses = slices.DeleteFunc(responses, isAcknowledgement)
	}
	// A commit index alone is waited for by no one, and goes with the group's next write, or at the tick.
	if !ballot && len(a.Entries)+len(responses) == 0 {
		r.saveCommitLater(a)
		return
	}
	if unsaved := r.unsavedCommit; a.Term == 0 {
		a.Term, a.Vote, a.Commit = unsaved.Term, unsaved.Vote, unsaved.Commit
	}
	r.unsavedCommit = raftlog.Append{}
	r.write(a, ballot, start, responses)
}

func (r *replica) saveCommitLater(a raftlog.Append) {
	if a.Term == 0 {
		return
	}
	if l := &r.host.loop; r.unsavedCommit.Term == 0 {
		l.unsavedCommits = append(l.unsavedCommits, r)
	}
	r.unsavedCommit = a
}

func (l *loop) saveCommits() {
	for _, r := range l.unsavedCommits {
		if r.unsavedCommit.Term != 0 && r.stopped() == nil {
			l.appends.begin(l.ticks)
			l.host.log.Queue(r.unsavedCommit, func(error) { l.host.appended.Add(1) })
		}
		r.unsavedCommit = raftlog.Append{}
	}
	l.unsavedCommits = slices.Delete(l.unsavedCommits, 0, len(l.unsavedCommits))
}

// write is an append on its way to the log, and then the task of sending its responses.
type write struct {
	replica      *replica
	ballot, lone bool
	start        uint64
	responses    []*raftpb.Message
}

func (r *replica) write(a raftlog.Append, ballot bool, start uint64, responses []*raftpb.Message) {
	// Nobody could remind a lone voter of what an image of its log lacks, so it commits nothing beyond the noted end.
	lone := len(a.Entries) > 0 && len(r.seen.Voters) == 1 && r.seen.Voters[0] == uint64(r.id)
	r.host.loop.appends.begin(r.host.loop.ticks)
	r.host.loop.syncing = true
	r.host.log.Queue(a, (&write{r, ballot, lone, start, responses}).end)
}

func (w *write) end(err error) {
	h := w.replica.host
	if err == nil && w.lone {
		h.noteEnd()
	}
	h.appended.Add(1)
	if w.ballot {
		w.replica.unsyncedBallots.Add(-1)
	}
	if errors.Is(err, raftlog.ErrDiscarded) {
		w.replica.noteDiscard(w.ballot)
	}
	// Any other error means that the host has failed or is closing, which stops the replica.
	if err == nil && len(w.responses) > 0 {
		h.inbox.add(w)
	}
}

func (w *write) run() { w.replica.do(func() { w.replica.deliverFrom(w.start, w.responses) }) }

// deliverFrom keeps back the promises of a start that has been overtaken since.
func (r *replica) deliverFrom(start uint64, responses []*raftpb.Message) {
	if start != r.start {
		responses = slices.DeleteFunc(responses, func(m *raftpb.Message) bool { return m.GetTo() != uint64(r.id) })
	}
	r.deliver(responses)
}

func (r *replica) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		switch to := m.GetTo(); {
		case to == standIn:
		case to != uint64(r.id):
			r.send(m)
		case !r.withholds(m, r.start):
			r.step(m)
		}
	}
}
