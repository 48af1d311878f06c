package check

import (
	"context"
	"time"
)

const (
	// watcherRest is the least mean pause of the jobs that only watch.
	watcherRest = 150 * time.Millisecond
	// A scribe keeps so many requests, and repeats each at most once.
	scribeMemory = 32
)

func (j *job) runWatcher(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, max(j.load.Rest, watcherRest)) {
		ctx, cancel := context.WithTimeout(ctx, glanceBound)
		j.Stat(ctx, j.goClient(), Call{Path: j.drawPath()})
		cancel()
	}
}

// runSentry keeps a fresh read under way at a leader that was cut off or paused, also after another has taken over.
func (j *job) runSentry(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, max(j.load.Rest/2, watcherRest/3)) {
		leaders := j.lastLeaders()
		if len(leaders) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		if d := j.run.direct(leaders[j.random.IntN(len(leaders))]); j.oneIn(4) {
			j.List(ctx, d, 24, Call{})
		} else {
			j.Read(ctx, d, Call{Path: j.drawPath()})
		}
		cancel()
	}
}

// runScribe sees a layout before repair can have mended it, and asks for outcomes long after any other job would.
func (j *job) runScribe(ctx context.Context, stop <-chan struct{}) {
	var sent []request
	for j.rest(stop, max(2*j.load.Rest, 4*watcherRest)) {
		ctx, cancel := context.WithTimeout(ctx, 2*rawTimeout)
		put := Change{Path: j.drawPath(), Content: &Content{Seed: j.random.Uint64() | uniqueSeeds, Size: 100 + j.random.Int64N(4<<10)}}
		req := j.newRequest(j.declare(Write{Changes: []Change{put}}))
		if call := j.send(ctx, j.anyGateway(), req, Call{Kind: kindWrite}); call.Code == CodeOK {
			j.Stat(ctx, j.goClient(), Call{Path: put.Path, Pin: call.Version})
		}
		sent = append(sent, req)
		if i := j.random.IntN(scribeMemory); i < len(sent) {
			j.send(ctx, j.anyGateway(), sent[i], Call{Kind: []string{kindWrite, kindSettle}[j.random.IntN(2)]})
			sent = append(sent[:i], sent[i+1:]...)
		}
		cancel()
	}
}
