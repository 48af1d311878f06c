package consensus

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Its commit index is about the new entry, and would have the borrower apply the one that the log still has.
func TestAnEntryThatIsAboutToBeReplacedIsNotLentAsCommitted(t *testing.T) {
	const stopped, learner = 3, 4
	for name, lender := range map[string]int{"by a stopped voter": stopped, "by a replica that may not lead": learner} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, 4, Config{}, 1, 2, 3)
				must(t, s.host(learner).Join(1, id(learner)))
				s.change((*Host).AddLearner, 1, id(learner))
				s.commit(1, 1, 0)
				s.verify(1, 1, 2, 3, learner)
				s.deliver(func(letter) bool { return false })
				synctest.Wait()

				probe, term := &consensuspb.Message{}, s.status(lender, 1).Term
				appendIn := func(r *replica, term, commit uint64) {
					r.step(&raftpb.Message{
						Type: raftpb.MsgApp.Enum(), From: new(uint64(id(1))), To: new(uint64(r.id)), Term: &term, Commit: &commit,
						Index: &probe.Index, LogTerm: &probe.LogTerm, Entries: []*raftpb.Entry{{Index: new(probe.Index + 1), Term: &term}},
					})
					r.drain()
				}
				s.inside(lender, func(r *replica) {
					probe.Index, probe.LogTerm = r.last, r.lastTerm
					appendIn(r, term+1, probe.Index)
				})
				must(t, s.host(lender).log.Wait())

				gate := make(chan struct{})
				release := sync.OnceFunc(func() { close(gate) })
				defer release()
				s.nodes[lender].fs.SetHook(func(op disktest.Op, path string) error {
					if op == disktest.Write && strings.Contains(path, "/log/") {
						<-gate
					}
					return nil
				})
				early, late := &consensuspb.Message{}, &consensuspb.Message{}
				s.inside(lender, func(r *replica) {
					if appendIn(r, term+2, probe.Index+1); lender == stopped {
						r.stop(errors.New("a read of the log failed"))
					}
					r.lend(probe, early)
					if release(); r.host.log.Wait() == nil {
						r.lend(probe, late)
					}
				})
				if len(early.Entries) > 0 && early.Entries[0].Term != term+2 && early.Commit > probe.Index {
					t.Errorf("the entry of term %d is committed, and it lends %v", term+2, early)
				}
				if len(late.Entries) != 1 || late.Entries[0].Term != term+2 || late.Commit != probe.Index+1 {
					t.Errorf("once the entry of term %d is written, it lends %v", term+2, late)
				}
			})
		})
	}
}
