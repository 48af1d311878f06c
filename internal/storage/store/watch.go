package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	probeEvery = 500 * time.Millisecond
	// A disk is dead once this many probes in a row have failed.
	deadlyProbes = 4
)

// transient reports whether an error speaks of the process or of room, and so says nothing against the disk.
func transient(err error) bool {
	return errs.NoRoom(err) || slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR},
		func(known error) bool { return errors.Is(err, known) })
}

// suspect returns the error of a file, and has the next probe look closely if that may be the disk's fault.
func (d *disk) suspect(err error) error {
	if err != nil && !transient(err) {
		d.suspected.Store(true)
	}
	return err
}

// Dead reports whether the disk has failed in a way that will not pass, or hangs, so that nobody should count on its shards.
// They are still served as far as they read, and nothing is erased for it.
func (s *Store) Dead() bool { return s.disk.dead.Load() || s.disk.hung.Load() }

// SetHung says that a call to the disk has not returned for too long, or that the disk answers again. Unlike a failure
// this may pass: a sync that succeeds late has done all that a prompt one does.
func (s *Store) SetHung(hung bool) {
	s.disk.hung.Store(hung)
	if hung {
		s.disk.log.Error("the disk hangs, and the store takes no shards until it answers", "dir", s.disk.dir)
	} else {
		s.listings.dropOlder(time.Now())
		s.disk.log.Info("the store's disk answers again", "dir", s.disk.dir)
	}
}

// checkAlive keeps a dead store from saying what it has, which it would do from memory.
func (d *disk) checkAlive() error {
	if d.dead.Load() || d.hung.Load() {
		return errs.New(errs.Unavailable, "the store's disk has failed, so it cannot tell which shards it has")
	}
	return nil
}

// checkMounted comes before a shard is called absent or damaged. Every file is gone from a volume that is only away.
func (d *disk) checkMounted() error {
	if err := d.checkAlive(); err != nil {
		return err
	}
	if _, err := d.fs.Stat(d.path(segmentsDir)); err != nil {
		return errs.New(errs.Unavailable, "the store cannot reach its files; is its volume mounted? %v", err)
	}
	return nil
}

// verdict returns an error of a read, unless it speaks against the shard and the whole disk may be the cause.
func (d *disk) verdict(err error) error {
	if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) {
		return cmp.Or(d.checkMounted(), err)
	}
	return err
}

// Watch finds out, until ctx ends, whether the disk has died. A failed write or sync tells that by itself; but a store
// may have nothing to write, or be unable to so much as open a file. On a disk that works it looks for bad sectors of the index.
func (s *Store) Watch(ctx context.Context) {
	ticker := pulse.NewTicker(probeEvery)
	defer ticker.Stop()
	for failures := 0; !s.disk.dead.Load(); {
		unread := s.index.fs.unread.Swap(nil)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		switch err := s.disk.probe(); {
		case err == nil:
			failures = 0
			s.index.recheck(unread)
		case !transient(err):
			failures++
			if failures == deadlyProbes {
				s.disk.fail(err)
				s.disk.dead.Store(true) // even if the index was the first to notice
			}
		}
	}
}

// probe writes only after an error, so that an idle disk stays idle.
func (d *disk) probe() error {
	dir, err := d.fs.OpenDir(d.path(segmentsDir))
	if err != nil {
		return err
	}
	if err := dir.Close(); err != nil || !d.suspected.Swap(false) {
		return err
	}
	file, err := d.createTemp()
	if err != nil {
		return err
	}
	defer d.discard(file)
	_, err = file.Write([]byte{1})
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	return d.suspect(err)
}
