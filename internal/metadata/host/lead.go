package host

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// The entries that a node's leaders make are all proposed at a tick, so that they share their messages and syncs.
	leadInterval      = 500 * time.Millisecond
	maxEndingsAtOnce  = 1024
	longestAlarm      = time.Hour
	maxWaitingPrompts = 1024
)

// Led is a namespace that this node leads.
type Led struct {
	Group uint64
	namespace.Progress
}

// Led returns those namespaces. It is cheap, and wakes none.
func (s *Server) Led() (led []Led) {
	s.eachLed(func(r *replica) { led = append(led, Led{r.group, r.now()}) })
	return led
}

// Untidy is Led for just those that may need upkeep or repair, so the others cost nothing.
func (s *Server) Untidy() (led []Led) {
	for group := range s.untidy.Range {
		if r := s.replica(group.(uint64)); r == nil {
			s.untidy.Delete(group)
		} else if s.leads(r.group) {
			led = append(led, Led{r.group, r.now()})
		}
	}
	return led
}

// TakeCommitted reports whether any replica here, leader or not, has applied a commit since the last call.
func (s *Server) TakeCommitted() bool { return s.committed.Swap(false) }

// Overdue returns for how long the slowest of them has had collection due without catching up.
func (s *Server) Overdue() (longest time.Duration) {
	s.eachLed(func(r *replica) {
		now := r.now()
		longest = max(longest, time.Duration(now.LoggedMs-min(now.LoggedMs, now.DueMs))*time.Millisecond)
	})
	return longest
}

func (s *Server) leads(group uint64) bool {
	if !s.opened.Load() {
		return false
	}
	status, ok := s.host.Status(group)
	return ok && status.Leader == status.Self
}

func (s *Server) eachLed(visit func(*replica)) {
	for _, r := range s.replicas.Range {
		if r := r.(*replica); s.leads(r.group) {
			visit(r)
		}
	}
}

// agenda is the replicas that the next tick looks at: those that have applied something, or whose time has come.
// So an idle namespace costs nothing.
type agenda struct {
	mu       sync.Mutex
	replicas []*replica
}

func (a *agenda) add(r *replica) {
	if r.onAgenda.CompareAndSwap(false, true) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.replicas = append(a.replicas, r)
	}
}

func (a *agenda) take() (replicas []*replica) {
	a.mu.Lock()
	defer a.mu.Unlock()
	replicas, a.replicas = a.replicas, nil
	for _, r := range replicas {
		r.onAgenda.Store(false)
	}
	return replicas
}

// lead makes the entries that no client asks for, in the namespaces that this node leads.
func (s *Server) lead(ctx context.Context) {
	ticker := pulse.NewTicker(leadInterval)
	defer ticker.Stop()
	for fates, atLevel := uint64(0), uint32(0); ; {
		select {
		case <-ctx.Done():
			return
		case r := <-s.prompts:
			if now := r.now(); s.leads(r.group) && (now.Urgent || now.AdvanceMs <= now.LoggedMs) {
				s.advance(r, nil)
			}
		case <-ticker.C:
			if m := s.maps.Map(); m.FatesEpoch() != fates || m.ClusterLevel() != atLevel {
				fates, atLevel = m.FatesEpoch(), m.ClusterLevel()
				s.eachLed(s.agenda.add)
				if m.Finishing() { // Another leader may have raised it, and left its backup to this one.
					s.eachLed(func(r *replica) { s.backups.Changed(r.group, &r.changeNoted) })
				}
			}
			var slice background.Slice
			for _, r := range s.agenda.take() {
				slice.GiveWay()
				if r.now().SealIndex != 0 && !r.removing {
					r.removing = true
					s.running.Go(func() { s.finishRemoval(ctx, r) })
				}
				s.attend(r)
			}
		}
	}
}

// attend does what is due in a namespace, and sees to it that it is looked at again when more may be. A new leader
// applies an entry, which puts it on the agenda.
func (s *Server) attend(r *replica) {
	if r.alarm != nil {
		r.alarm.Stop()
	}
	if s.replica(r.group) != r || !s.leads(r.group) {
		return
	}
	now := r.now()
	concerned := s.concerned(r, now)
	if concerned {
		s.tellStores(r.group, r)
	}
	var idle []*pb.EndLease
	if now.LeasesDueMs <= now.LoggedMs {
		idle = s.idleLeases(r, now.LoggedMs)
	}
	waits := now.Urgent || now.Mending || now.Paused || awaitsRise(s.maps.Map(), now)
	if len(idle) > 0 || waits || now.AdvanceMs <= now.LoggedMs {
		s.advance(r, idle)
	}
	switch dueMs := min(now.AdvanceMs, now.LeasesDueMs); {
	case dueMs <= now.LoggedMs || waits || concerned:
		s.agenda.add(r)
	case dueMs != math.MaxUint64:
		wait := time.Duration(min(dueMs-now.LoggedMs, uint64(longestAlarm.Milliseconds()))) * time.Millisecond
		r.alarm = time.AfterFunc(wait, func() { s.agenda.add(r) })
	}
}

// prompt has a replica's work looked at before the next tick. It never blocks.
func (s *Server) prompt(r *replica) {
	select {
	case s.prompts <- r:
	default:
	}
}

// advance keeps one Advance at a time in the log for as long as there is work, so that other entries
// get their turns between the pieces. Endings ride with it, and beyond what one entry takes, with more of them.
func (s *Server) advance(r *replica, endings []*pb.EndLease) {
	propose := func(endings []*pb.EndLease, done func(any, error)) {
		r.stamping.Lock()
		defer r.stamping.Unlock()
		s.host.Propose(r.group, r.stamp(route.Encode(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}, AlsoEnd: endings})), done)
	}
	s.tellStores(r.group, r)
	if r.advancing.CompareAndSwap(false, true) {
		first := endings[:min(len(endings), namespace.MaxEndings)]
		endings = endings[len(first):]
		propose(first, func(result any, err error) {
			r.advancing.Store(false)
			if err == nil && (result.(*pb.Result).More || r.now().Urgent) {
				s.prompt(r)
			}
		})
	}
	for more := range slices.Chunk(endings, namespace.MaxEndings) {
		propose(more, func(any, error) {}) // If this fails, the leases are found idle again.
	}
}

// idleLeases finds the leases, and so the transactions, that their holders have left.
func (s *Server) idleLeases(r *replica, loggedMs uint64) []*pb.EndLease {
	rows, err := s.host.View(r.group)
	if err != nil {
		return nil
	}
	defer rows.Close()
	return r.machine.IdleLeases(rows, loggedMs, maxEndingsAtOnce)
}
