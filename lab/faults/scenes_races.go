package faults

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// powerOnSlowDisks cuts all power as a commit is acknowledged, while the stores or the logs are so slow that a sync
// which was not waited for has not ended.
func powerOnSlowDisks(s *scene) {
	disk := rig.Disk{Folder: pick(s.dice, "store", "store", "meta"), SlowSync: 2 * s.Tick}
	for _, node := range s.claimAll() {
		s.ail(node, disk)
	}
	s.restartAll(byPowerOff)
}

// commitAfterRepair holds one gateway's commits back, for nearly a lease's life, while a store that gave them receipts
// comes back empty. All that it held is then mended, so no repair is left that would find them.
func commitAfterRepair(s *scene) {
	if s.group == root {
		s.group = pick(s.dice, s.watch.Namespaces()...)
		s.voters = s.locate(s.group)
	}
	// The root must admit the new disk at once, so its leader is left alone.
	rootVoters := s.locate(root)
	nodes := without(s.outsiders(len(s.others())), rootVoters[:min(1, len(rootVoters))]...)
	if len(s.voters) == 0 || len(nodes) == 0 {
		return
	}
	store, found := s.victim(true, nodes)
	gateways := without(append(nodes, s.voters[1:]...), store)
	if !found || len(gateways) == 0 {
		return
	}
	release := s.holdCommits(gateways[0])
	s.put(gateways[0], "held", s.wholeBlock(), 6*s.Tick)
	s.down(byKill, store)
	s.wipe(store)
	s.up(store)
	release()
}

// uploadDuringErase uploads a file's bytes again, and holds that commit back while the shards of the first upload are erased.
func uploadDuringErase(s *scene) {
	const path = "again"
	keep := s.aimAtExpiring()
	gateways, content := s.outsiders(1), s.wholeBlock()
	if keep == 0 || len(gateways) == 0 {
		return
	}
	s.say(s.name, "put a file into %s, and let it expire", s.group)
	s.put(s.voters[0], path, content, 10*s.Tick)
	for range keep {
		s.put(s.voters[0], path, s.newContent(), 2*s.Tick)
	}
	// Its lease has yet to end, and its shards to rest in the trash.
	s.sleep(s.between(s.LeaseLife/8, s.LeaseLife/3) + min(s.TrashFor, s.LeaseLife))
	release := s.holdCommits(gateways[0])
	s.say(s.name, "put the same bytes through %s", gateways[0])
	s.put(gateways[0], path, content, 0)
	release()
}

// wholeBlock is never re-coded, which would replace a shard that it lacks before anyone had seen that.
// Its seed is below those that the checker takes for bytes that are put only once.
func (s *scene) wholeBlock() check.Content {
	return check.Content{Seed: s.Uint64() >> 17, Size: 256 << 10}
}

// holdCommits cuts a gateway off from the leader, with commits under way. release waits until their lease is about to end.
func (s *scene) holdCommits(gateway string) (release func()) {
	var heal func()
	var until time.Time
	s.launch([]string{gateway}, func() {
		heal, until = s.oneWay([]string{gateway}, s.voters[:1], rig.Link{Cut: true}), time.Now().Add(s.between(s.LeaseLife*2/3, s.LeaseLife))
	})
	return func() {
		s.sleep(time.Until(until))
		heal()
		s.sleep(s.election())
	}
}

// aimAtExpiring turns to a namespace that keeps only a few versions, and returns how many, or 0 if it finds none.
func (s *scene) aimAtExpiring() (keep uint64) {
	const few = 16
	_ = s.ask(10*s.Tick, func(ctx context.Context, c *client.Client) error { // Without an answer there is no scene.
		for _, name := range s.shuffled(s.watch.Namespaces()) {
			ns, err := c.GetNamespace(ctx, name)
			if kept := ns.Settings.KeepVersions; err == nil && kept != nil && *kept > 0 && *kept <= few {
				s.group, keep = name, *kept
				break
			}
		}
		return nil
	})
	if s.voters = s.locate(s.group); len(s.voters) == 0 {
		return 0
	}
	return keep
}
