package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
)

// snapshots holds those that the groups have taken and not deleted.
type snapshots struct {
	mu     sync.Mutex
	serial int
	// kept is in the order of acknowledgement.
	kept map[*ledger.Namespace][]snapshot
}

type snapshot struct {
	group int
	view  ledger.View
}

// snapshot pins the head, and deletes the group's oldest beyond those that it keeps. Both are timed.
func (o *operation) snapshot(ctx context.Context) {
	bounded, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	n := o.namespace
	name, head := fmt.Sprintf("%sg%d-%d", o.tag, o.group.number, o.snapshots.nextSerial()), n.Head()
	version, err := o.conn.Snapshot(bounded, n.Name, name)
	if err == nil {
		o.snapshots.add(n, snapshot{o.group.number, n.Pinned(head, name, version)})
		err = o.trim(bounded)
	}
	o.finish(ctx, time.Now(), 0, err)
}

func (o *operation) trim(ctx context.Context) error {
	n := o.namespace
	for o.group.Keep != nil {
		oldest, ok := o.snapshots.takeSurplus(n, o.group.number, *o.group.Keep)
		if !ok {
			break
		}
		err := o.conn.DeleteSnapshot(ctx, n.Name, oldest.view.Ref.Snapshot)
		if errs.Is(err, errs.NotFound) {
			n.Wrongf("snapshot %s was acknowledged, and is gone", oldest.view.Ref.Snapshot)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshots) nextSerial() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	return s.serial
}

func (s *snapshots) add(n *ledger.Namespace, taken snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = map[*ledger.Namespace][]snapshot{}
	}
	s.kept[n] = append(s.kept[n], taken)
}

// takeSurplus removes the group's oldest snapshot if it has more than it keeps.
func (s *snapshots) takeSurplus(n *ledger.Namespace, group, keep int) (snapshot, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest, count := 0, 0
	for i, kept := range slices.Backward(s.kept[n]) {
		if kept.group == group {
			oldest, count = i, count+1
		}
	}
	if count <= keep {
		return snapshot{}, false
	}
	taken := s.kept[n][oldest]
	s.kept[n] = slices.Delete(s.kept[n], oldest, oldest+1)
	return taken, true
}

// pick returns one of a namespace's snapshots, by any number.
func (s *snapshots) pick(n *ledger.Namespace, number int) (ledger.View, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept[n]) == 0 {
		return ledger.View{}, false
	}
	return s.kept[n][number%len(s.kept[n])].view, true
}
