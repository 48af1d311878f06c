package admin

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// One request waits for a sounding this long. The sounding then goes on for as long as someone asks again within keepSoundingFor.
	soundingPatience, keepSoundingFor = 20 * time.Second, 5 * time.Minute
	// Its answer keeps for as long as it took, and this much longer.
	answerKeeps     = 5 * time.Second
	longestSounding = 7 * 24 * time.Hour

	stillSounding = "the other stores are still reading their shards of its packs; ask this gateway again"
)

// sounding is the stores' reading of all that must do without some nodes. It takes as long as those hold much, so it can outlast a request.
type sounding struct {
	cancel context.CancelFunc
	// done is closed once the rest is set.
	done      chan struct{}
	why       reasons
	goodUntil time.Time
}

// stale reports whether its answer has waited too long to be given.
func (s *sounding) stale() bool {
	select {
	case <-s.done:
		return time.Now().After(s.goodUntil)
	default:
		return false
	}
}

// soundings keeps those that no request waits for.
type soundings struct {
	patience time.Duration
	left     sync.Map // the question → *leftSounding
}

// leftSounding is new each time that one is left, so that only the last timer ends it.
type leftSounding struct{ *sounding }

// askStores returns why the nodes may not stop, by what the other stores have and not by the rows.
func (f *Fleet) askStores(ctx context.Context, stopping []uint32, t turnout) reasons {
	m := f.maps.Map()
	stores := filter(stopping, func(node uint32) bool { return m.Node(node).GetStore() && t.answered[node] })
	if len(stores) == 0 {
		return nil
	}
	return f.soundings.await(ctx, fmt.Sprint(stores), func(ctx context.Context) reasons {
		return removal{Fleet: f, nodes: stores, answered: t.answered, passing: true, began: time.Now()}.objections(ctx, m, longestSounding)
	})
}

// await goes on with the sounding that an earlier request has left, or else begins one. Its answer is given once.
func (all *soundings) await(ctx context.Context, question string, sound func(context.Context) reasons) reasons {
	s := &sounding{done: make(chan struct{})}
	if left, found := all.left.LoadAndDelete(question); found && !left.(*leftSounding).stale() {
		s = left.(*leftSounding).sounding
	} else {
		var lasting context.Context
		lasting, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
		go func() {
			defer close(s.done)
			defer s.cancel()
			began := time.Now()
			s.why = sound(lasting)
			s.goodUntil = time.Now().Add(time.Since(began) + answerKeeps)
		}()
	}
	select {
	case <-s.done:
		return s.why
	case <-ctx.Done():
	case <-time.After(all.patience):
	}
	left := &leftSounding{s}
	if _, taken := all.left.LoadOrStore(question, left); taken {
		s.cancel()
	}
	time.AfterFunc(keepSoundingFor, func() {
		if all.left.CompareAndDelete(question, left) {
			s.cancel()
		}
	})
	return reasons{stillSounding}
}
