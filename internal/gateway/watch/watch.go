// Package watch tells a gateway's clients of new versions. It promises each every version after the number that it names, once and
// in order, and only from fresh reads, so never one that could not yet be acknowledged.
//
// A watcher's place is that number, and the gateway keeps nothing for it between requests. However many watch a namespace, one
// poller asks it for them all (poller.go), and remembers its last few answers (recent.go). A watcher asks by itself only if those
// do not reach back to its place, or a commit was too large to list its folders.
package watch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const defaultWait, longestWait = 5 * time.Second, 30 * time.Second

// Ask reads a namespace freshly.
type Ask func(context.Context, *clusterpb.Namespace, *pb.AskNews) (*pb.News, error)

// Watchers are those of one gateway.
type Watchers struct {
	// life ends with the gateway.
	life           context.Context
	forAll, forOne Ask

	mu      sync.Mutex
	pollers map[uint64]*poller
}

// New has its pollers ask by forAll. What a watcher asks by itself goes by forOne, which may refuse it as any other read.
func New(life context.Context, forAll, forOne Ask) *Watchers {
	return &Watchers{life: life, forAll: forAll, forOne: forOne, pollers: map[uint64]*poller{}}
}

// Watch answers once it has a version to give, or the request's time is up. Without a number it only finds the newest.
func (w *Watchers) Watch(ctx context.Context, ns *clusterpb.Namespace, r *varvepb.WatchRequest) (*varvepb.WatchResponse, error) {
	if err := names.CheckFolder(r.Folder); err != nil {
		return nil, err
	}
	if r.After == nil {
		return w.askAlone(ctx, ns, r.Folder, nil)
	}
	wait := cmp.Or(time.Duration(r.WaitMs)*time.Millisecond, defaultWait)
	if wait > longestWait {
		return nil, errs.New(errs.Invalid, "a watch waits for at most %d ms", longestWait.Milliseconds())
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	p := w.join(ns)
	defer p.leave()
	page, err := p.await(waiting, r.Folder, *r.After)
	if err == nil && page == nil {
		page, err = w.askAlone(ctx, ns, r.Folder, r.After)
		if err == nil && page.Reached == *r.After {
			background.Sleep(waiting, pollEvery) // A client that asks again at once must not spin.
		}
	}
	// The caller's right may have ended while it waited, and before these versions were made.
	return page, cmp.Or(route.Permitted(ctx), err)
}

func (w *Watchers) askAlone(ctx context.Context, ns *clusterpb.Namespace, folder string, after *uint64) (*varvepb.WatchResponse, error) {
	news, err := w.forOne(ctx, ns, &pb.AskNews{After: after, Folder: folder})
	page := &varvepb.WatchResponse{Reached: news.GetReached()}
	for _, version := range news.GetVersions() {
		page.Versions = append(page.Versions, version.Watched)
	}
	return page, err
}

// join starts the namespace's poller if it has none.
func (w *Watchers) join(ns *clusterpb.Namespace) *poller {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pollers[ns.Id]
	if p == nil {
		p = newPoller(ns)
		w.pollers[ns.Id] = p
		go p.run(w.life, w.forAll, func() bool { return w.retire(ns.Id) })
	}
	p.enter(ns)
	return p
}

// retire reports whether a namespace's poller has ended, for want of watchers.
func (w *Watchers) retire(namespace uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	unwanted := w.pollers[namespace].isUnwanted()
	if unwanted {
		delete(w.pollers, namespace)
	}
	return unwanted
}
