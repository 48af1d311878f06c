package rollback

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const (
	ledgerFile = "ledger"
	maxRuns    = 64
	// maxWatched is the most nodes that a cluster can have.
	maxWatched = 4096
)

// Forget removes the ledger of a directory that has become a new incarnation. The caller syncs the directory.
func Forget(files vfs.FS, dir string) error {
	if err := files.Remove(files.PathJoin(dir, ledgerFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Reinstate takes back the finding that a directory is behind, and reports whether there was one. Its counter begins a new lineage,
// since its watchers have another disk's. Its replicas are recovered as at any start.
func Reinstate(files vfs.FS, dir string) (bool, error) {
	ledger := &pb.Ledger{}
	if err := membership.LoadRecord(files, dir, ledgerFile, ledger); err != nil || ledger.Behind == "" {
		return false, err
	}
	err := membership.SaveRecord(files, dir, ledgerFile, &pb.Ledger{Lineage: rand.Uint64() | 1, Watched: ledger.Watched})
	return err == nil, err
}

func (w *Witness) load() error {
	w.ledger = &pb.Ledger{}
	err := membership.LoadRecord(w.FS, w.Dir, ledgerFile, w.ledger)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && !w.HasRun:
		return membership.SaveRecord(w.FS, w.Dir, ledgerFile, w.ledger)
	case missing || errors.Is(err, membership.ErrChecksum) || errors.Is(err, syscall.EIO):
		// Counting from nothing in the old lineage would make a sound disk look old.
		w.Log.Warn("the ledger is lost, so the counter begins again", "error", err)
		w.ledger = &pb.Ledger{Lineage: rand.Uint64() | 1}
		return nil
	}
	return err
}

// save writes the ledger, with the counter raised if asked. Calls never overlap.
func (w *Witness) save(raise bool) error {
	w.mu.Lock()
	if raise {
		advance(w.ledger, w.run)
	}
	saved := w.ledger.CloneVT()
	w.dirty, w.urgent = false, false
	w.mu.Unlock()
	// Each attempt writes a whole new file, so one that follows a failed sync can be believed.
	err := membership.SaveRecord(w.FS, w.Dir, ledgerFile, saved)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.Log.Debug("cannot save the ledger", "error", err)
		w.dirty = true
		return err
	}
	if raise {
		w.synced = saved.Runs[len(saved.Runs)-1]
	}
	return nil
}

// advance raises the counter in the name of a run.
func advance(ledger *pb.Ledger, run uint64) {
	next := &pb.Mark{Lineage: ledger.Lineage, Run: run, Count: 1}
	if last := len(ledger.Runs) - 1; last >= 0 {
		next.Count += ledger.Runs[last].Count
		if ledger.Runs[last].Run == run {
			ledger.Runs = ledger.Runs[:last]
		}
	}
	if ledger.Runs = append(ledger.Runs, next); len(ledger.Runs) > maxRuns {
		ledger.Floor, ledger.Runs = ledger.Runs[0].Count, ledger.Runs[1:]
	}
}

// lacks reports whether a mark proves that the node once had a ledger which this one does not descend from.
// It goes by the run, so an old image gains nothing by counting on.
func lacks(ledger *pb.Ledger, mark *pb.Mark) bool {
	if mark == nil || mark.Lineage != ledger.Lineage {
		return false
	}
	if i := slices.IndexFunc(ledger.Runs, func(own *pb.Mark) bool { return own.Run == mark.Run }); i >= 0 {
		return mark.Count > ledger.Runs[i].Count
	}
	return mark.Count > ledger.Floor
}

// entryOf returns what the ledger has of a peer. It returns nil for one that has a successor, or finds no room.
func entryOf(ledger *pb.Ledger, peer transport.Peer) *pb.Entry {
	i := slices.IndexFunc(ledger.Watched, func(e *pb.Entry) bool { return e.Peer.GetNode() == peer.Node })
	if i < 0 && len(ledger.Watched) < maxWatched {
		i, ledger.Watched = len(ledger.Watched), append(ledger.Watched, &pb.Entry{})
	}
	if i < 0 || ledger.Watched[i].Peer.GetIncarnation() > peer.Incarnation {
		return nil
	}
	if fromWire(ledger.Watched[i].Peer) != peer {
		ledger.Watched[i] = &pb.Entry{Peer: toWire(peer)}
	}
	return ledger.Watched[i]
}

// supersedes reports whether a visit's mark may take the place of the one that is kept. Another run's mark is
// evidence, and stays until the visitor has seen it.
func supersedes(visit *pb.Visit, kept *pb.Mark) bool {
	switch {
	case visit.Mark == nil:
		return false
	case kept == nil:
		return true
	case kept.Run == visit.Mark.Run:
		return visit.Mark.Count > kept.Count
	}
	return sameMark(visit.Checked, kept)
}

func sameMark(a, b *pb.Mark) bool { return a.GetRun() == b.GetRun() && a.GetCount() == b.GetCount() }
