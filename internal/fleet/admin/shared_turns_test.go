package admin

import (
	"context"
	"testing"
	"time"
)

// A reading may take 15 s, and a sounding has one waiting for each of 32 namespaces. A removal has a minute for all of its own.
func TestARemovalDoesNotWaitBehindTheReadingsOfOkToStop(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	sounding := r.longReading(pack.Shards[1])
	for _, shard := range pack.Shards {
		must(t, sounding.turnsAt(shard.Node).Acquire(t.Context(), readingsPerStore))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	removing := removal{Fleet: r.Fleet, nodes: []uint32{pack.Shards[0].Node}, answered: sounding.answered}
	if why := removing.objections(ctx, r.maps.Map(), orderPatience); len(why) > 0 {
		t.Fatal(why)
	}
}
