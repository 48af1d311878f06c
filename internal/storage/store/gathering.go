package store

import "time"

const (
	// All gateways beat together, but their shards come over a millisecond or two. A sync that began with the first would have
	// the rest wait for a second one. So a writer that has lately had company waits for it, as long as a sync takes (journal 250).
	longestPause, leastPause = 2 * time.Millisecond, 100 * time.Microsecond
	companyBatches           = 8
	// But it waits only if it spends one part in shortDiskShare of its time in syncs. A disk with more room for them saves nothing that is short.
	shortDiskShare = 3
	// Upkeep's shards gather for longer than their last batch took, which leaves the disk to commits.
	upkeepRestFactor, upkeepRestSyncs, maxUpkeepRest = 4, 16, 50 * time.Millisecond
)

// gathering decides how long a writer of a busy store lets shards gather. Only time depends on it.
type gathering struct {
	typicalSync time.Duration
	// typicalGap is from the start of one sync to that of the next.
	typicalGap time.Duration
	lastSync   time.Time
	// company counts down the batches of one parcel that nothing followed, and backlog says that parcels have waited for the last.
	company int
	backlog bool
}

func (g *gathering) time(sync func() error) error {
	began := time.Now()
	err := sync()
	g.typicalSync += (time.Since(began) - g.typicalSync) / 8
	g.typicalGap += (min(began.Sub(g.lastSync), time.Second) - g.typicalGap) / 8
	g.lastSync = began
	return err
}

func (g *gathering) note(written, waiting int) {
	if g.company, g.backlog = max(g.company-1, 0), waiting > 0; written+waiting > 1 {
		g.company = companyBatches
	}
}

// pause comes before a batch that commits wait for.
func (g *gathering) pause() time.Duration {
	short := g.typicalSync >= leastPause && shortDiskShare*g.typicalSync >= g.typicalGap
	if g.company == 0 || g.backlog || !short {
		return 0
	}
	return min(g.typicalSync, longestPause)
}

func (g *gathering) upkeepRest(lastBatch time.Duration) time.Duration {
	return min(upkeepRestFactor*lastBatch+upkeepRestSyncs*g.typicalSync, maxUpkeepRest)
}
