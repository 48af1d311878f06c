package store

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	// More faults than this count as a loss, and what that does not uncover is found in the next pass of scrubbing.
	maxFaults = 128 << 10

	// wholeNote is there from a Close to the next Open, if the store has owned up to all that it knows to be wrong.
	wholeNote  = "whole"
	noteFormat = 1
	noteBytes  = 256
)

// faults is what the store has found wrong with itself, and nobody has yet taken off its hands.
type faults struct {
	mu     sync.Mutex
	shards map[block.ShardName]struct{}
	// losses counts the times that it may have forgotten shards, and so cannot name them.
	losses, lossesReported uint64
}

func (f *faults) note(name block.ShardName) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch _, known := f.shards[name]; {
	case known:
	case len(f.shards) == maxFaults:
		f.losses++
	default:
		f.shards[name] = struct{}{}
	}
}

func (f *faults) noteLoss() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.losses++
}

func (f *faults) lossesEver() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.losses
}

// Faults returns the shards that the store has found missing, corrupt or cut short, until they are passed to
// FaultsReported. Some may be garbage, or never have had a receipt.
func (s *Store) Faults() []block.ShardName {
	f := &s.disk.faults
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.shards))
}

// FaultsReported says that the logs of these shards have been told.
func (s *Store) FaultsReported(names []block.ShardName) {
	f := &s.disk.faults
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		delete(f.shards, name)
	}
}

// Losses returns 0 unless the store may have forgotten shards, so that only those who know their names can find out.
// That is so after a crash, after damage to its log or its index, and until the number is passed to LossesReported.
func (s *Store) Losses() uint64 {
	f := &s.disk.faults
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.losses == f.lossesReported {
		return 0
	}
	return f.losses
}

// LossesReported says that, since Losses returned this number, the namespaces have been told to check their rows.
func (s *Store) LossesReported(losses uint64) {
	f := &s.disk.faults
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lossesReported = max(f.lossesReported, losses)
}

// ErrReopen says that the store takes no shards until it is opened again.
var ErrReopen = errors.New("the store's index is damaged, and is rebuilt when the store is opened again")

// ErrPassed says the same of a store whose sync has failed for lack of room, or of the process's files or memory, and that has those again.
// It is also for one that can now read what its start could not.
var ErrPassed = errors.New("the store has met an error that has passed")

// maxLooksBetweenRereads spares a disk with a bad sector, each read of which may hold it up for seconds.
const maxLooksBetweenRereads = 256

// AwaitDamage returns ErrReopen if the index turns out to be corrupt on a disk that works, or ErrPassed, and nil when ctx ends.
func (s *Store) AwaitDamage(ctx context.Context) error {
	looks := pulse.NewTicker(4 * probeEvery)
	defer looks.Stop()
	for look := 1; ; look++ {
		select {
		case <-s.index.broken:
			return s.awaitSoundDisk(ctx)
		case <-ctx.Done():
			return nil
		case <-looks.C:
		}
		if (look&(look-1) == 0 || look%maxLooksBetweenRereads == 0) && s.couldOpenWithMore() {
			return ErrPassed
		}
		if failure := s.disk.failed.Load(); failure != nil && transient(*failure) && !s.Dead() {
			if s.disk.suspected.Store(true); s.disk.probe() == nil {
				return ErrPassed
			}
		}
	}
}

func (s *Store) couldOpenWithMore() bool {
	if s.standsInFor != nil {
		return !s.standsInFor.hasBadFolder()
	}
	return !s.Dead() && s.disk.readsAgain()
}

func (s *Store) awaitSoundDisk(ctx context.Context) error {
	// On a disk that is dying the store would not open again, and its node, which may have sound replicas, would end.
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	for s.Dead() || s.disk.probe() != nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
	return ErrReopen
}

// outline sums up which segments there are, and how long. The index may not know the newest records, so nothing else
// would tell that some were cut off while the store was closed.
func (d *disk) outline() []byte {
	var crc uint32
	for _, a := range d.accounts.all() {
		if !a.missing {
			crc = updateCRC(crc, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(a.id)), uint64(a.fileBytes)))
		}
	}
	return binary.LittleEndian.AppendUint32(nil, crc)
}

// checkWhole uses up the note that Close has left. Should a crash bring it back, the segments will have changed.
func (d *disk) checkWhole(isNew bool) {
	outline, found := d.readNote(wholeNote)
	if found && d.fs.Remove(d.path(wholeNote)) != nil || !isNew && !slices.Equal(outline, d.outline()) {
		d.faults.noteLoss()
	}
}

// retractWhole comes before a missing part is made anew, after which nothing else would show that it was gone.
func (d *disk) retractWhole() error {
	if err := d.fs.Remove(d.path(wholeNote)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.syncDir(d.dir)
}

// vouch leaves that note, if it is true.
func (s *Store) vouch() {
	if s.Losses() == 0 && len(s.Faults()) == 0 && s.disk.failure() == nil {
		s.closeVerified()
		s.disk.writeNote(wholeNote, s.disk.outline())
	}
}

// writeNote keeps a few bytes whose loss costs only work, so it neither syncs nor fails.
func (d *disk) writeNote(name string, body []byte) {
	note := append([]byte{noteFormat}, body...)
	file, err := d.fs.Create(d.path(name), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(binary.LittleEndian.AppendUint32(note, updateCRC(0, note)))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		d.log.Debug("could not write a note", "path", d.path(name), "error", err)
	}
}

// readNote returns nil for a note that is damaged.
func (d *disk) readNote(name string) (body []byte, found bool) {
	file, err := d.fs.Open(d.path(name))
	if err != nil {
		return nil, false
	}
	note, err := io.ReadAll(io.LimitReader(file, noteBytes))
	end := len(note) - sumBytes
	if errors.Join(err, file.Close()) != nil || end < 1 || note[0] != noteFormat || binary.LittleEndian.Uint32(note[end:]) != updateCRC(0, note[:end]) {
		return nil, true
	}
	return note[1:end], true
}
