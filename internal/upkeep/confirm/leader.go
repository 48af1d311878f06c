package confirm

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// lookEvery is for what no entry tells of, such as the end of this node's lead.
	lookEvery  = time.Second
	retryPause = 100 * time.Millisecond
	// leastReadLife outlasts the entries between the two questions, unless the commit has to wait.
	leastReadLife = time.Second
)

// Leader answers the questions of the namespaces that a node leads. It keeps nothing that must last: the next leader asks
// the open ones again, and the stores pass over what they have read for them.
type Leader struct {
	asker   Asker
	maps    *cluster.Cache
	server  *host.Server
	stop    context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// readBacks has the last of each commit.
	readBacks map[commit]readBack
	reading   map[*progress]struct{}
}

type commit struct{ group, lease uint64 }

// readBack says which packs were read, and for how long that holds.
type readBack struct {
	packs map[packKey]bool
	until time.Time
}

// Start returns a Leader that works until it is closed.
func Start(net *transport.Net, cache *cluster.Cache, client *route.Client, server *host.Server) *Leader {
	ctx, stop := context.WithCancel(context.Background())
	l := &Leader{asker: Asker{Meta: client, Packs: packs.NewUnhurried(net, cache), patient: true}, maps: cache, server: server, stop: stop, readBacks: map[commit]readBack{}}
	l.reading = map[*progress]struct{}{}
	l.running.Go(func() { l.run(ctx) })
	return l
}

// Close must come before the server's.
func (l *Leader) Close() {
	l.stop()
	l.running.Wait()
}

// run works on each question for as long as it is open, and side by side, since one may take hours.
func (l *Leader) run(ctx context.Context) {
	ticker := pulse.NewTicker(lookEvery)
	defer ticker.Stop()
	for working := map[host.VerifyRequest]context.CancelFunc{}; ; {
		open := l.server.VerifyRequests()
		for q, cancel := range working {
			if !slices.Contains(open, q) {
				cancel()
				delete(working, q)
			}
		}
		for _, q := range open {
			if working[q] == nil {
				ctx, cancel := context.WithCancel(ctx)
				working[q] = cancel
				l.running.Go(func() { l.answer(ctx, q) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-l.server.Asked():
		case <-ticker.C:
			l.forgetOldReads()
		}
	}
}

func (l *Leader) answer(ctx context.Context, q host.VerifyRequest) {
	var answer *pb.Verification
	for again := true; again; again = pause(ctx) {
		ns := l.maps.Map().NamespaceByID(q.Group)
		if ns == nil {
			continue
		}
		// The answer to the first question keeps, since the second follows it.
		var verification packs.Verification
		if answer == nil || !q.Unread {
			var err error
			// Stores that were not waited for have said nothing against the commit.
			answer, err = l.ask(ctx, ns, q, &verification)
			if err != nil || ctx.Err() != nil {
				answer = nil
				continue
			}
		}
		var on *route.Evidence
		if !q.Unread {
			on = &route.Evidence{Heard: verification.Heard(), Holds: func(context.Context) (time.Time, bool) { return time.Time{}, false }}
		}
		if _, err := l.asker.Meta.ProposeOn(ctx, ns, &pb.Command{Op: &pb.Command_Verification{Verification: answer}}, on, new(route.Doubt)); err == nil {
			return
		}
	}
}

func (l *Leader) ask(ctx context.Context, ns *clusterpb.Namespace, q host.VerifyRequest, verification *packs.Verification) (answer *pb.Verification, err error) {
	answer = &pb.Verification{Lease: q.Lease, AskedIndex: q.AskedIndex}
	all := &pb.ListReferences{Of: pb.ListReferences_OF_INTENTS, Transaction: q.Transaction, WrittenSince: q.LateSince}
	if q.LateSince != 0 {
		answer.Unconfirmed, err = l.asker.Into(verification).Sound(ctx, ns, all)
	} else if answer.Unconfirmed, err = l.readBack(ctx, ns, q, all); answer.Unconfirmed == nil && err == nil && !q.Unread {
		answer.Unconfirmed, err = l.asker.Into(verification).Present(ctx, ns, all)
	}
	return answer, err
}

// readBack has the stores read all that a commit names, unless they have just done so.
func (l *Leader) readBack(ctx context.Context, ns *clusterpb.Namespace, q host.VerifyRequest, intents *pb.ListReferences) (unconfirmed *errs.Error, err error) {
	if read := l.lastRead(q); read != nil && !q.Unread {
		if !q.Restores {
			return nil, nil
		}
		// A file that was as it should be has not been read, and must be now if another commit has overwritten it since.
		return l.asker.soundBeyond(ctx, ns, intents, maps.Clone(read))
	}
	began, read := time.Now(), map[packKey]bool{}
	asker := l.asker
	if q.Unread && l.maps.Map().ClusterLevel() >= level.Three {
		var done func()
		asker.progress, done = l.follow(q)
		defer done()
	}
	unconfirmed, err = asker.soundBeyond(ctx, ns, intents, read)
	if q.Ours && unconfirmed == nil && err == nil {
		unconfirmed, err = asker.soundBeyond(ctx, ns, &pb.ListReferences{Of: pb.ListReferences_OF_OVERRIDDEN, Transaction: q.Transaction}, read)
	}
	if unconfirmed == nil && err == nil && ctx.Err() == nil {
		l.noteRead(q, read, time.Since(began))
	}
	return unconfirmed, err
}

// noteRead lets a read-back hold for as long as it took. Another would leave its own first bytes unread for just as long.
func (l *Leader) noteRead(q host.VerifyRequest, read map[packKey]bool, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readBacks[commit{q.Group, q.Lease}] = readBack{read, time.Now().Add(max(took, leastReadLife))}
}

// lastRead returns the packs of a commit's read-back, which must not be changed, or nil if none holds.
func (l *Leader) lastRead(q host.VerifyRequest) map[packKey]bool {
	l.forgetOldReads()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.readBacks[commit{q.Group, q.Lease}].packs
}

func (l *Leader) forgetOldReads() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.readBacks, func(_ commit, r readBack) bool { return time.Now().After(r.until) })
}

// pause reports whether to try again.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(retryPause):
	}
	return ctx.Err() == nil
}
