package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// recurringFiles are in use at a time. They are few enough that each is written again about when it is collected.
	recurringFiles = 12
	// Pins last from one to three times pinLife: longer than a version and then the trash of `varve dev` do.
	pinLife = 5 * time.Second
)

// recurring returns a file that is large enough for its upload to be skipped. Some have two blocks.
func recurring(seed uint64) *Content {
	sizes := rand.New(rand.NewPCG(seed, 1))
	return &Content{Seed: 1<<32 + seed, Size: skippableBytes + sizes.Int64N(skippableBytes) + blockSizeBytes*(sizes.Int64N(5)/4)}
}

// probeRetention asks about versions near the edge of retention.
func (j *job) probeRetention(ctx context.Context) {
	ctx, cancel := j.timeout(ctx, j.goClient())
	defer cancel()
	switch j.random.IntN(4) {
	case 0:
		j.ask(ctx, j.goClient(), kindLog, Call{Pin: j.drawVersion()})
	case 1:
		call := Call{Path: "d", Pin: j.drawVersion(), To: j.drawVersion()}
		if j.oneIn(2) {
			call.Pin, call.Snapshot = 0, j.snapshots[j.random.IntN(len(j.snapshots))]
		}
		j.ask(ctx, j.goClient(), kindDiff, call)
	default:
		if show := j.ask(ctx, j.goClient(), kindShow, Call{}); show.Code == CodeOK {
			j.probeNewest(ctx, show.Version)
		}
	}
}

// probeNewest asks about versions that are still there. The slower a job is, the more of those that it knows have expired.
func (j *job) probeNewest(ctx context.Context, head uint64) {
	j.ask(ctx, j.goClient(), kindDiff, Call{Path: "d", Pin: max(head, 2) - 1, To: head})
	j.ask(ctx, j.goClient(), kindLog, Call{Pin: head})
}

// runPins keeps a version by a snapshot or a read-only transaction, reads it while all around it expires, and lets it go.
func (j *job) runPins(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, j.load.Rest) {
		var of uint64
		j.look(ctx)
		if j.oneIn(2) {
			of = j.drawVersion()
		}
		if j.oneIn(2) {
			// A hold that is shorter than its reading lives only by the reads.
			if txn := j.begin(ctx, Write{TTL: pinLife * 4 / 5, ReadOnly: true, Of: of}); txn != nil {
				j.readPinned(ctx, stop, txn.at(""))
				j.end(ctx, txn, endAbort)
			}
			continue
		}
		name := fmt.Sprintf("pin-%016x", j.random.Uint64())
		if j.load.Thins && j.oneIn(2) {
			name = partPrefix + name
		}
		if ack, _ := j.submit(ctx, Write{Snapshot: name, Of: of}); ack != nil {
			j.readPinned(ctx, stop, Call{Snapshot: name})
			if !j.oneIn(5) {
				j.submit(ctx, Write{Snapshot: name, Remove: true})
				j.submit(ctx, Write{Snapshot: name})
			}
		}
	}
}

// readPinned lists the version and reads every file, over and over.
func (j *job) readPinned(ctx context.Context, stop <-chan struct{}, call Call) {
	until := time.Now().Add(pinLife + time.Duration(j.random.Int64N(int64(2*pinLife))))
	for time.Now().Before(until) && j.rest(stop, j.load.Rest) {
		call.Path = []string{"", "", sheafFolder}[j.random.IntN(3)]
		listing := j.view(ctx, call)
		if listing.Code == client.NotFound {
			return
		}
		for _, file := range listing.Files {
			call.Path = file.Path
			if !j.rest(stop, j.load.Rest) || j.view(ctx, call).Code != CodeOK {
				break
			}
		}
	}
}
