package watch

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// pollEvery leaves half of the promised 100 ms to the query and the reply. The leader keeps nothing for watchers, so a commit
	// costs the same with them as without (journal 440).
	pollEvery = 50 * time.Millisecond
	// linger outlasts the moment between a watcher's two requests.
	linger = 2 * time.Second
)

// poller asks one namespace for all of a gateway's watchers.
type poller struct {
	mu       sync.Mutex
	ns       *clusterpb.Namespace
	watchers int
	lastLeft time.Time
	recent   recent
	// waiting has, by folder, the watchers that have been given all that is recent. A poll wakes only those that it has news for.
	waiting map[string]*waiters
	// next ends with the first poll that has yet to be sent.
	next *poll
}

// waiters share an outcome, which is set before done is closed. If it has neither page nor error, each must ask by itself.
type waiters struct {
	done  chan struct{}
	count int
	// after is the version that all of them had reached by then.
	after uint64
	page  *varvepb.WatchResponse
	err   error
}

type poll struct {
	done chan struct{}
	err  error
}

func newPoller(ns *clusterpb.Namespace) *poller {
	return &poller{ns: ns, waiting: map[string]*waiters{}, next: &poll{done: make(chan struct{})}}
}

func (p *poller) enter(ns *clusterpb.Namespace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ns = ns
	p.watchers++
}

func (p *poller) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers--
	p.lastLeft = time.Now()
}

func (p *poller) isUnwanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.watchers == 0 && time.Since(p.lastLeft) > linger
}

func (p *poller) run(life context.Context, ask Ask, retire func() bool) {
	for life.Err() == nil {
		began := time.Now()
		ns, asked, sent := p.begin()
		news, err := ask(life, ns, asked)
		p.hear(news, err, sent)
		if retire() {
			return
		}
		if !news.GetMore() {
			background.Sleep(life, pollEvery-time.Since(began))
		}
	}
	_, _, last := p.begin()
	p.hear(nil, errs.New(errs.Unavailable, "the gateway is stopping"), last)
}

func (p *poller) begin() (*clusterpb.Namespace, *pb.AskNews, *poll) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent, asked := p.next, &pb.AskNews{ListFolders: true}
	p.next = &poll{done: make(chan struct{})}
	if p.recent.begun {
		asked.After = new(p.recent.reached)
	}
	return p.ns, asked, sent
}

func (p *poller) hear(news *pb.News, err error, sent *poll) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer close(sent.done)
	switch {
	case errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged):
		// The poller's own place has expired or is lost. It begins anew at the head, and each watcher finds out about its own.
		p.wakeAll(nil)
		p.recent = recent{}
	case err != nil:
		sent.err = err
		p.wakeAll(err)
	default:
		p.tell(news)
	}
}

func (p *poller) wakeAll(err error) {
	for folder := range p.waiting {
		p.wake(folder, nil, err)
	}
}

func (p *poller) wake(folder string, page *varvepb.WatchResponse, err error) {
	w := p.waiting[folder]
	w.after, w.page, w.err = p.recent.reached, page, err
	close(w.done)
	delete(p.waiting, folder)
}

func (p *poller) tell(news *pb.News) {
	if p.recent.begun && len(news.GetVersions()) == 0 {
		return
	}
	b := newBatch(p.recent.reached, news)
	for folder := range p.waiting {
		switch versions, known := b.in(folder); {
		case !known:
			p.wake(folder, nil, nil)
		case len(versions) > 0:
			p.wake(folder, &varvepb.WatchResponse{Versions: versions, Reached: news.Reached}, nil)
		}
	}
	p.recent.add(b)
}

// await returns no page if the watcher must ask by itself. It may then have got further than `after`, and says so in an empty page instead.
func (p *poller) await(ctx context.Context, folder string, after uint64) (*varvepb.WatchResponse, error) {
	if next := p.pollToAwait(after); next != nil {
		select {
		case <-next.done:
		case <-ctx.Done():
			return nil, nil
		}
		if next.err != nil {
			return nil, ownCopy(next.err)
		}
	}
	page, w := p.findOrWait(folder, after)
	if w == nil {
		return page, nil
	}
	select {
	case <-w.done:
	case <-ctx.Done():
		if reached, left := p.stopWaiting(folder, w); left {
			return &varvepb.WatchResponse{Reached: reached}, nil
		}
	}
	switch {
	case w.err != nil:
		return nil, ownCopy(w.err)
	case w.page == nil && w.after > after:
		return &varvepb.WatchResponse{Reached: w.after}, nil
	}
	return w.page, nil
}

// pollToAwait is for a watcher that is ahead, as one is that has just committed, or comes from another gateway.
func (p *poller) pollToAwait(after uint64) *poll {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recent.begun && after <= p.recent.reached {
		return nil
	}
	return p.next
}

// findOrWait returns what is recent, or else the waiters that the watcher has joined, or neither if it must ask by itself.
func (p *poller) findOrWait(folder string, after uint64) (*varvepb.WatchResponse, *waiters) {
	p.mu.Lock()
	defer p.mu.Unlock()
	page := p.recent.find(folder, after)
	if page == nil || len(page.Versions) > 0 || page.Reached < p.recent.reached {
		return page, nil
	}
	w := p.waiting[folder]
	if w == nil {
		w = &waiters{done: make(chan struct{})}
		p.waiting[folder] = w
	}
	w.count++
	return nil, w
}

// stopWaiting reports false if the waiters have an outcome after all.
func (p *poller) stopWaiting(folder string, w *waiters) (reached uint64, left bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting[folder] != w {
		return 0, false
	}
	w.count--
	if w.count == 0 {
		delete(p.waiting, folder)
	}
	return p.recent.reached, true
}

func ownCopy(shared error) error { return errs.From(shared, errs.Unavailable).CloneVT() }
