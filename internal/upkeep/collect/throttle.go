package collect

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A throttle lets between these many bytes be on their way.
const leastWindowBytes, mostWindowBytes = batchBytes / 2, 1 << 30

// quietWindowBytes may be on their way whatever the delay, on a node that has no commits.
const quietWindowBytes = partsAtOnce * batchBytes

// throttle paces the moves that nothing waits for: packing a quiet namespace, and raising protection. They have no rate to keep
// up with, so they go by the delay that their swaps meet, which commits meet too.
//
// While swaps are prompt, ever more may be on their way. Each slow one halves that, down to one batch, which then has rests.
type throttle struct {
	// quiet says that no commit is there to give way to. A swap of cold rows is slow by itself, which is then no reason to rest.
	quiet atomic.Bool

	mu                        sync.Mutex
	windowBytes, runningBytes int
	restUntil                 time.Time
	// quickest is the least that a swap has spent in the log, which may well be long on a slow disk.
	quickest time.Duration
}

// begin waits until a batch of so many bytes may. end takes the time that its swap spent in the log, or 0 if it had none.
func (t *throttle) begin(ctx context.Context, bytes int) (end func(inLog time.Duration)) {
	until := time.Now().Add(longestTurnWait)
	for !t.admit(bytes, ctx.Err() != nil || time.Now().After(until)) {
		pause(ctx, pacerStep)
	}
	began := time.Now()
	return func(inLog time.Duration) { t.end(bytes, time.Since(began), inLog) }
}

func (t *throttle) admit(bytes int, anyway bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	anyway = anyway || t.quiet.Load() && t.runningBytes < quietWindowBytes
	if !anyway && (t.runningBytes >= max(t.windowBytes, leastWindowBytes) || time.Now().Before(t.restUntil)) {
		return false
	}
	t.runningBytes += bytes
	return true
}

func (t *throttle) end(bytes int, took, inLog time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if inLog > 0 && (t.quickest == 0 || inLog < t.quickest) {
		t.quickest = inLog
	}
	switch prompt := max(promptEntry, 2*t.quickest); {
	case inLog == 0:
	case inLog <= prompt:
		t.windowBytes = min(max(t.windowBytes, leastWindowBytes)+bytes, mostWindowBytes)
	case t.windowBytes > leastWindowBytes:
		t.windowBytes = min(t.windowBytes/2, t.runningBytes)
	default:
		share := min(1, float64(bytes)/leastWindowBytes)
		t.restUntil = time.Now().Add(time.Duration(share * float64(took) * min(float64(inLog)/float64(prompt), maxRestFactor)))
	}
	t.runningBytes -= bytes
}
