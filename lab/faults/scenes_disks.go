package faults

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/lab/rig"
)

func (s *scene) wipe(node string) {
	s.say(s.name, "wipe %s", node)
	s.must(s.site.Wipe(node))
	s.locked(func() { s.result.Wipes++ })
}

// takeImage copies a claimed node's disk while it runs, or after it has stopped or crashed. It may keep to an
// image from an earlier scene, which can be of an earlier incarnation.
func (s *scene) takeImage(node string) {
	if s.look(node).hasImage && s.oneIn(3) {
		return
	}
	if s.oneIn(2) {
		s.down(pick(s.dice, byStop, byStop, s.crash()), node)
	}
	s.say(s.name, "take an image of %s", node)
	s.must(s.site.Image(node))
	s.edit(node, func(m *member) { m.hasImage, m.badImage = true, m.since.badLog && m.since.rotten })
	if !s.look(node).running {
		s.up(node)
		s.sleep(s.election())
	}
}

func (s *scene) restore(node string) {
	s.say(s.name, "restore the image of %s", node)
	s.must(s.site.Restore(node))
	s.edit(node, func(m *member) { m.since.badLog = m.since.badLog || m.badImage })
}

func returnEmpty(s *scene) {
	if node, found := s.victim(true, s.aim()); found {
		s.returnWith(node, s.wipe)
	}
}

func returnOld(s *scene) {
	if node, found := s.victim(true, s.aim()); found {
		s.takeImage(node)
		s.sleep(s.anyLength())
		s.returnWith(node, s.restore)
	}
}

// returnWith changes a node's disk while it is down. It may go down again, or lose the disk again, as it recovers.
func (s *scene) returnWith(node string, change func(node string)) {
	s.down(s.anyEnding(), node)
	change(node)
	s.sleep(pick(s.dice, s.blink, s.blink, s.anyLength)())
	s.up(node)
	for s.oneIn(3) && s.sleep(pick(s.dice, s.blink, s.election)()) {
		if s.down(s.crash(), node); s.oneIn(3) {
			change(node)
		}
		s.up(node)
	}
}

// forgetfulVoter has a voter return without commits that only it and the keepers have. The keepers are out of reach,
// and those who were left behind are let back in, so that a vote or an answer from the old disk would undo the commits.
// It may be hidden from its watchers too, so that only its recovery stands in the way.
func forgetfulVoter(s *scene) {
	node, found := s.victim(true, pick(s.dice, s.voters, s.shuffled(s.voters)))
	if !found || len(s.voters) < 3 {
		return
	}
	rewind := s.restore
	if s.oneIn(5) {
		rewind = s.wipe
	} else {
		s.takeImage(node)
	}
	// The leader is never left behind, so that commits go on at once.
	rest := without(s.voters, node)
	keepers, behind := rest[:s.majority()-1], rest[s.majority()-1:]
	rejoin := s.split(behind, append([]string{node}, keepers...), rig.Link{Refused: true})
	s.sleep(s.between(0, min(s.DownAfter/2, 20*s.Tick)))
	s.acknowledge()
	if claimed := s.claim(len(keepers), keepers); len(claimed) == len(keepers) && s.oneIn(3) {
		s.down(s.crash(), keepers...)
	} else {
		s.split(keepers, s.others(keepers...), rig.Link{Refused: true})
	}
	s.down(s.anyEnding(), node)
	rewind(node)
	if s.oneIn(2) {
		s.split([]string{node}, s.others(s.voters...), s.cut())
	}
	rejoin()
	s.up(node)
	s.holdRefusing(s.election()+s.markedDown(), append([]string{node}, keepers...), behind)
}

// forgetfulVoterAndNotary has two disks go back while the keepers of a commit are out of reach, and few notaries have heard of it.
// Of the second disk only the notes go back, which no counter shows, and which costs no other group its majority.
func forgetfulVoterAndNotary(s *scene) {
	node, found := s.victim(true, s.shuffled(s.voters))
	notaries := s.shuffled(s.others(s.voters...))
	if !found || len(s.voters) < 3 || len(notaries) == 0 || len(s.claim(1, notaries[:1])) == 0 {
		return
	}
	s.takeImage(node)
	restoreNotes := s.keepNotes(notaries[0])
	rest := without(s.voters, node)
	keepers, behind := rest[:s.majority()-1], rest[s.majority()-1:]
	unaware := notaries[1+s.IntN(len(notaries)):]
	rejoin := s.split(slices.Concat(behind, unaware), append([]string{node}, keepers...), rig.Link{Refused: true})
	s.acknowledge()
	s.split(keepers, s.others(keepers...), rig.Link{Refused: true})
	s.down(s.crash(), node, notaries[0])
	s.restore(node)
	restoreNotes()
	rejoin()
	s.up(node, notaries[0])
	s.sleep(s.election() + 2*s.markedDown())
}

// keepNotes copies a notary's files. What it returns puts them back, once the node is down.
func (s *scene) keepNotes(node string) (restore func()) {
	names, kept := []string{"notes-0", "notes-1"}, map[string][]byte{}
	files, dir := s.site.Files(node)
	for _, name := range names {
		if f, err := files.Open(files.PathJoin(dir, name)); err == nil { // A disk that was just wiped has none.
			kept[name], err = io.ReadAll(f)
			s.must(errors.Join(err, f.Close()))
		}
	}
	return func() {
		s.say(s.name, "restore the notes of %s", node)
		files, dir := s.site.Files(node)
		for _, name := range names {
			path := files.PathJoin(dir, name)
			if _, err := files.Stat(path); err != nil || kept[name] == nil {
				continue
			}
			f, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = f.WriteAt(kept[name], 0)
				err = errors.Join(err, f.Sync(), f.Close())
			}
			s.must(err)
		}
	}
}

func restartAllAndLoseOne(s *scene) {
	node, found := s.victim(true, s.aim())
	if !found {
		return
	}
	change := s.wipe
	if s.oneIn(2) {
		s.takeImage(node)
		change = s.restore
	}
	nodes := s.claimAll()
	s.acknowledge()
	s.down(s.anyEnding(), nodes...)
	change(node)
	s.upInAnyOrder(nodes)
}

func (s *scene) anyFolder() string { return pick(s.dice, "", "store", "meta") }

// slowDisks may end in a crash, which then falls between a write and its sync.
func slowDisks(s *scene) {
	nodes := s.claim(1+s.IntN(3), s.aim())
	disk := rig.Disk{Folder: s.anyFolder(), Slow: min(pick(s.dice, s.Tick/2, 2*s.Tick, 10*s.Tick), s.HungAfter/10)}
	for _, node := range nodes {
		s.ail(node, disk)
	}
	if s.sleep(max(s.anyLength(), s.election())); s.oneIn(2) {
		s.down(s.crash(), nodes...)
	}
}

// tightDisks fills stores up to their reserve: a few, or so many that writes have no place.
func tightDisks(s *scene) {
	for _, node := range s.claim(pick(s.dice, 1, 3, len(s.others())), s.aim()) {
		s.ail(node, rig.Disk{Tight: true})
	}
	s.sleep(s.markedDown())
}

// hungDisk counts as a loss if it may last until the node gives its disk up.
func hungDisk(s *scene) {
	disk := rig.Disk{Folder: s.anyFolder(), Hung: true}
	if s.oneIn(2) {
		if node, found := s.victim(disk.Folder != "store", s.aim()); found {
			s.ail(node, disk)
			s.edit(node, func(m *member) { m.since.restarted = true }) // It opens its parts anew.
			s.sleep(s.between(s.HungAfter, s.HungAfter+s.HungAfter/2))
		}
		return
	}
	nodes := s.claim(1+s.IntN(2), s.aim())
	for _, node := range nodes {
		s.ail(node, disk)
	}
	if s.sleep(s.between(0, s.HungAfter/3)); s.oneIn(2) {
		s.down(s.crash(), nodes...)
	}
}

func fullDisk(s *scene) { s.failDisk(rig.Disk{Folder: s.anyFolder(), Full: true}) }

func failSyncs(s *scene) {
	s.failDisk(rig.Disk{Folder: s.anyFolder(), FailSyncs: pick(s.dice, 0.02, 0.3, 1)})
}

func failCalls(s *scene) {
	folder, chance := s.anyFolder(), pick(s.dice, 0.02, 0.3, 1)
	s.failDisk(pick(s.dice, rig.Disk{Folder: folder, FailWrites: chance}, rig.Disk{Folder: folder, FailReads: chance}))
}

// failDisk may also restart the node: on the failing disk, or once that is sound. Otherwise the node must carry on,
// or ask for a restart.
func (s *scene) failDisk(disk rig.Disk) {
	node, found := s.victim(disk.Folder != "store", s.aim())
	if !found {
		return
	}
	cure := s.ail(node, disk)
	s.sleep(max(s.anyLength(), 2*s.Tick))
	switch s.IntN(4) {
	case 0:
		s.down(s.crash(), node)
	case 1:
		s.down(s.anyEnding(), node)
		s.up(node)
		s.sleep(s.election())
		s.down(s.crash(), node)
	}
	cure()
	// A disk that failed at the last moment takes a while to show in status, and must not pass for healed before.
	s.sleep(s.DownAfter)
}
