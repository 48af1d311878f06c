package collect

import (
	"context"
	"sync"
	"time"
)

const (
	// No swap waits longer than this, however many are ahead of it.
	longestTurnWait = roundTimeout / 6
	pacerStep       = 4 * time.Millisecond
	// After a spare batch comes a rest as long as it took, for each promptEntry that its swap spent in the log.
	promptEntry   = 5 * time.Millisecond
	maxRestFactor = 4
)

// pacer spreads a node's re-coding over time, so that commits never meet much of it at once, not even after a bulk import.
//
// A swap begins either at the rate that keeps pace, or as a part of the one spare batch. That has rests, which grow with the
// delay that entries meet. So an idle cluster gets ahead of the rate, and a busy one falls back to it.
type pacer struct {
	// turn is held by the first of those that wait.
	turn chan struct{}

	mu             sync.Mutex
	bytesPerSecond float64
	// creditBytes is what the rate had left over at creditAt. A swap may overdraw it.
	creditBytes float64
	creditAt    time.Time
	// The spare batch has spareBytes, in swaps of which spareSwaps are still on their way. The next begins at spareAt.
	spareBytes, spareSwaps int
	spareAt                time.Time
}

func newPacer() *pacer { return &pacer{turn: make(chan struct{}, 1)} }

// keepUp sets the rate at which copies that wait for so long on average must leave, if so many wait.
func (p *pacer) keepUp(waitingBytes uint64, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.accrue()
	p.bytesPerSecond = float64(waitingBytes) / wait.Seconds()
}

func (p *pacer) accrue() {
	now := time.Now()
	p.creditBytes, p.creditAt = min(p.creditBytes+p.bytesPerSecond*now.Sub(p.creditAt).Seconds(), batchBytes), now
}

// begin waits until a swap of so many bytes may. end takes the time that its entry spent in the log.
func (p *pacer) begin(ctx context.Context, bytes int) (end func(inLog time.Duration)) {
	ctx, cancel := context.WithTimeout(ctx, longestTurnWait)
	defer cancel()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
	}
	spare, admitted := p.admit(bytes)
	for !admitted && pause(ctx, pacerStep) {
		spare, admitted = p.admit(bytes)
	}
	began := time.Now()
	return func(inLog time.Duration) {
		if spare {
			p.rest(time.Duration(float64(time.Since(began)) * min(float64(inLog)/float64(promptEntry), maxRestFactor)))
		}
	}
}

func (p *pacer) admit(bytes int) (spare, admitted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.accrue()
	switch {
	case p.creditBytes > 0:
		p.creditBytes -= float64(bytes)
		return false, true
	case p.spareBytes < batchBytes/2 && !time.Now().Before(p.spareAt):
		p.spareBytes, p.spareSwaps = p.spareBytes+bytes, p.spareSwaps+1
		return true, true
	}
	return false, false
}

// rest ends the spare batch with its last swap. One that was small has been no burden, however long it took.
func (p *pacer) rest(afterFull time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spareSwaps--
	if p.spareSwaps == 0 {
		share := min(1, float64(p.spareBytes)/(batchBytes/2))
		p.spareBytes, p.spareAt = 0, time.Now().Add(time.Duration(share*float64(afterFull)))
	}
}
