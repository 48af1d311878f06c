package collect

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// fence keeps a store from erasing on a proof from an era that has ended (rule 11). A recovery may go back to rows that
// still name the shard.
type fence struct {
	// mu is held while anything is confirmed or purged.
	mu sync.Mutex
	// eras has those of the namespaces that have been recovered, as of the map's EraEndedEpoch.
	eras       map[uint64]uint32
	endedEpoch uint64
}

// Fence returns once the store, if there is one, erases nothing more on the word of an era that the map shows to have ended.
func (u *Upkeep) Fence() error {
	if c := u.collector; c != nil && !c.Store.Dead() {
		return c.fenced(func() error { return nil })
	}
	return nil
}

// fenced runs a step towards erasing, once the trash has given back the shards of every namespace that has been recovered since the
// last. A crash can undo that, so it is done again at each start.
func (c *collector) fenced(step func() error) error {
	f := &c.fence
	f.mu.Lock()
	defer f.mu.Unlock()
	if m := c.Maps.Map(); m.EraEndedEpoch() != f.endedEpoch {
		eras := map[uint64]uint32{}
		for _, ns := range m.Namespaces() {
			if ns.Era > 0 && ns.Tombstone == nil {
				eras[ns.Id] = ns.Era
			}
		}
		recovered := func(namespace uint64) bool { return eras[namespace] > f.eras[namespace] }
		if err := c.Store.RestoreNamespaces(recovered); err != nil {
			return fmt.Errorf("take the shards of a recovered namespace out of the trash: %w", err)
		}
		for namespace := range eras {
			if recovered(namespace) {
				c.doubts.add(namespace)
			}
		}
		f.eras, f.endedEpoch = eras, m.EraEndedEpoch()
	}
	return step()
}

// trashConfirmed passes over the shards of namespaces that are in a later era than the order was.
func (c *collector) trashConfirmed(names []block.ShardName, orderedIn uint32) error {
	return c.fenced(func() error {
		return c.Store.TrashConfirmed(slices.DeleteFunc(names, func(name block.ShardName) bool { return c.fence.eras[name.Namespace] > orderedIn }))
	})
}

func (c *collector) purgeConfirmed(rest time.Duration) (bytes int64, more bool, err error) {
	err = c.fenced(func() (err error) {
		bytes, more, err = c.Store.PurgeConfirmed(rest, shardsPerPurge)
		return err
	})
	return bytes, more, err
}

// purgeJudged leaves the shards to be asked about again if an era has ended since `asked`, the map by which they were.
func (c *collector) purgeJudged(names []block.ShardName, asked *cluster.Map) (bytes int64, err error) {
	err = c.fenced(func() (err error) {
		if c.fence.endedEpoch == asked.EraEndedEpoch() {
			bytes, err = c.Store.Purge(slices.DeleteFunc(names, func(name block.ShardName) bool { return asked.BetweenEras(name.Namespace) }))
		}
		return err
	})
	return bytes, err
}
