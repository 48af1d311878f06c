package consensus

import (
	"errors"
	"maps"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/twin"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A host helps no start that it has not saved, and a cluster on full disks must be able to restart. So the starts are kept
// in a twin beside Dir.
const startsSuffix = ".starts"

// loadStarts does without a file that cannot be read. The peers tell a host what it has forgotten.
func (h *Host) loadStarts() {
	c, s, own := h.config, &h.starts, uint64(0)
	s.file = twin.Files{FS: c.FS, Stem: c.Dir + startsSuffix}
	for _, path := range s.file.Paths() {
		saved, err := s.read(path)
		switch {
		case !errors.Is(err, syscall.EIO):
		case h.integrity.unreadable != "":
			s.unread = true // The error may pass with that of the log.
		default:
			_ = c.FS.Remove(path) // A bad sector could not be overwritten in part. If this fails, so may a save.
		}
		if ignoreMissing(err) != nil {
			s.unsure = true
			c.Log.Warn("a record of the nodes' starts cannot be read", "path", path, "error", err)
		} else if err == nil {
			h.learnStarts(saved.Peers)
			own = max(own, saved.Own)
		}
	}
	s.own.Store(max(own, notary.FirstStart))
	if c.Recovering {
		s.own.Store(startAfter(own))
	}
	s.change()
	h.saveStarts()
}

func (s *starts) read(path string) (*consensuspb.Starts, error) {
	saved := &consensuspb.Starts{}
	body, err := s.file.Read(path)
	if err != nil {
		return nil, err
	}
	return saved, saved.UnmarshalVT(body)
}

// saveStarts writes the starts if they have changed, and has the loop hear the batches that were held for that.
func (h *Host) saveStarts() {
	c, s := &h.config, &h.starts
	s.saving.Lock()
	defer s.saving.Unlock()
	if s.unread || !s.unsaved.Swap(false) {
		return
	}
	saved := &consensuspb.Starts{Own: s.own.Load()}
	s.mu.Lock()
	latest := maps.Clone(s.latest)
	s.mu.Unlock()
	for peer, start := range latest {
		saved.Peers = append(saved.Peers, notary.StartToWire(peer, start))
	}
	body, err := saved.MarshalVT()
	for file := 0; file < 2 && err == nil; file++ {
		err = s.file.Save(body)
		if errs.NoRoom(err) {
			err = s.file.SaveAnew(body)
		}
	}
	// A host that is still opening fails at the next try. Else chance would decide whether its node starts at all.
	if h.opened.Load() && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)) {
		h.fail(err) // Else it would seem sound, and be deaf for good.
	}
	if err != nil {
		if !s.failing {
			c.Log.Warn("cannot save the nodes' starts, and does not hear those that have restarted until it can", "error", err)
		}
		s.unsaved.Store(true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failing = err != nil
	if err == nil {
		s.saved = latest
	}
	for _, release := range s.held {
		release(err == nil)
	}
	s.held = nil
}
