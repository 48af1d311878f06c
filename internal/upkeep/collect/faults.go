package collect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
)

const (
	reportInterval = 250 * time.Millisecond
	// A shard under an open lease is reported again this often, since its pack may have entered only after the report.
	repeatInterval = 4 * time.Second
)

// reportFaults tells the logs of the shards that this node's store has found unsound, until they have taken it.
func (c *collector) reportFaults(ctx context.Context, path *packs.Packs) {
	early := &sync.Map{} // of names, which stay in the store's list, and so are bounded
	for repeatedAt := time.Now(); pause(ctx, pulse.Next(reportInterval)); {
		fresh := slices.DeleteFunc(c.Store.Faults(), func(name block.ShardName) bool {
			_, known := early.Load(name)
			return known
		})
		byNamespace(fresh, func(names []block.ShardName) {
			if reported := c.report(ctx, path, names, early); reported > 0 {
				c.faults.Add(uint64(reported))
				c.Log.Warn("the store has found shards missing or corrupt, and they will be repaired", "shards", reported, "group", names[0].Namespace)
			}
		})
		if time.Since(repeatedAt) >= repeatInterval {
			var again []block.ShardName
			for name := range early.Range {
				again = append(again, name.(block.ShardName))
			}
			byNamespace(again, func(names []block.ShardName) { c.report(ctx, path, names, early) })
			repeatedAt = time.Now()
		}
	}
}

// report takes off the store's hands the names for which the log's word is final, and notes the others in `early`.
// It runs for several namespaces at once.
func (c *collector) report(ctx context.Context, path *packs.Packs, names []block.ShardName, early *sync.Map) int {
	reported, err := path.Report(ctx, names[0].Namespace, names)
	if err != nil {
		return reported.Shards
	}
	for _, name := range names {
		early.Delete(name)
	}
	for _, name := range reported.Early {
		early.Store(name, true)
	}
	c.Store.FaultsReported(slices.DeleteFunc(slices.Clone(names), func(name block.ShardName) bool { return slices.Contains(reported.Early, name) }))
	return reported.Shards
}
