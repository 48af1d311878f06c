package membership

import (
	"context"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// maxInquiries bounds those under way. A doubt that finds no room is raised again in the next round.
const maxInquiries = 128

func (m *Member) handleDoubt(_ transport.Peer, request []byte, reply transport.Reply) {
	if doubt := new(membershippb.Doubt); doubt.UnmarshalVT(request) == nil {
		select {
		case m.doubts <- doubt:
		default:
		}
	}
	if reply != nil {
		reply(transport.Raw(nil), nil)
	}
}

// judge holds an inquiry into each doubted mark. It keeps nothing between inquiries, so a new leader starts level.
func (m *Member) judge(ctx context.Context) {
	var inquiries sync.WaitGroup
	defer inquiries.Wait()
	open, closed := map[uint32]bool{}, make(chan uint32, maxInquiries)
	for {
		select {
		case doubt := <-m.doubts:
			if open[doubt.Node] || len(open) == maxInquiries {
				continue
			}
			open[doubt.Node] = true
			inquiries.Go(func() {
				if err := m.inquire(doubt); err != nil {
					m.Log.Debug("no verdict", "node", doubt.Node, "error", err)
				}
				closed <- doubt.Node
			})
		case node := <-closed:
			delete(open, node)
		case <-ctx.Done():
			return
		}
	}
}

// inquire asks a node's watchers, and turns its mark if most of those that answer disagree with it.
func (m *Member) inquire(doubt *membershippb.Doubt) error {
	// Only a leader in touch with its majority may judge. On a follower this wakes an idle root,
	// whose leader may be the very node that is silent.
	if err := m.freshRoot(); err != nil {
		return err
	}
	node := m.Maps.Map().Current(transport.Peer{Node: doubt.Node, Incarnation: doubt.Incarnation})
	if node == nil || node.Down != doubt.Down || node.Down && doubt.FencedEpoch < m.Maps.Map().EraEndedEpoch() {
		return nil
	}
	var watchers []transport.Peer
	for _, watcher := range m.currentGraph().peers(node.Id) {
		watchers = append(watchers, cluster.Peer(watcher))
	}
	votes := m.poll(watchers, doubt)
	if votes == (tally{}) && node.Down {
		// If all who are marked up have died, nobody else is left to vouch for those who came back.
		votes = m.poll([]transport.Peer{m.self}, doubt)
	}
	if votes.turn <= votes.keep {
		return nil
	}
	err := m.proposeRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: &clusterpb.UpdateNode{
		Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Down: new(!node.Down),
	}}})
	if err == nil {
		m.Log.Info("marked a node", "name", node.Name, "down", !node.Down, "for", votes.turn, "against", votes.keep)
	}
	return err
}

// tally counts the watchers that would turn a mark, and those that would keep it.
type tally struct{ turn, keep int }

// add counts a testimony. Going down takes long silence and coming up takes an answer now, so a node between
// the two keeps whichever mark it has.
func (t *tally) add(hearing membershippb.Hearing, down bool) {
	switch {
	case down && hearing == membershippb.Hearing_HEARING_NOW, !down && hearing == membershippb.Hearing_HEARING_SILENT:
		t.turn++
	case down || hearing != membershippb.Hearing_HEARING_UNSURE:
		t.keep++
	}
}

// poll returns once the answers still to come cannot change the outcome. A watcher that does not answer has no vote.
func (m *Member) poll(watchers []transport.Peer, doubt *membershippb.Doubt) tally {
	answers := make(chan *membershippb.Testimony, len(watchers))
	for _, watcher := range watchers {
		m.Net.Go(watcher, transport.Control, kindInquire, doubt, 3*m.round, func(response []byte, err error) {
			testimony := &membershippb.Testimony{}
			if err != nil || testimony.UnmarshalVT(response) != nil {
				testimony = nil
			}
			answers <- testimony
		})
	}
	var votes tally
	for left := len(watchers); left > 0 && votes.turn <= votes.keep+left && votes.turn+left > votes.keep; left-- {
		if testimony := <-answers; testimony != nil {
			votes.add(testimony.Hearing, doubt.Down)
		}
	}
	return votes
}

// freshRoot succeeds only on the root's leader, whose cache follows what the root has committed within a round.
func (m *Member) freshRoot() error {
	done := make(chan error, 1)
	m.Host.Fresh(cluster.RootGroup, func(err error) { done <- err })
	return <-done
}

// proposeRoot uses this node's own replica, so that a leader which was deposed while it made up its mind
// cannot have its successor carry the decision out.
func (m *Member) proposeRoot(command *clusterpb.Command) error {
	encoded, err := cluster.NewEntry(command)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	m.Host.Propose(cluster.RootGroup, encoded, func(result any, err error) {
		if applied, ok := result.(interface{ GetError() *errs.Error }); err == nil && !ok {
			err = errs.New(errs.Unknown, "the root gave no result")
		} else if ok && applied.GetError() != nil {
			err = applied.GetError()
		}
		done <- err
	})
	return <-done
}
