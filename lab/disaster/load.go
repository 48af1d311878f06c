package disaster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// load is the writers of one namespace, and what they have been told.
type load struct {
	namespace string
	mu        sync.Mutex
	commits   []commit
	citations []citation
	// strikes has when each era was last struck.
	strikes map[uint64]time.Time
	// keeperLost is the first version after the last forced recovery that owned up to doing without a store which may have had a newer backup, or 0.
	keeperLost atomic.Uint64
	// exposed has each time from an image to a strike that, with the return to that image, took as many disks as a file has copies.
	exposed []span
}

type span struct{ from, until time.Time }

// commit is one that was acknowledged. Its message is its own, and each of its files holds that and its path.
type commit struct {
	version      uint64
	message      string
	paths        []string
	began, ended time.Time
}

func (c commit) content(path string) []byte { return []byte(c.message + " at " + path) }

// write keeps to one gateway, so that those beside an old majority go on trying there.
func (l *load) write(ctx context.Context, gateway *client.Client, name string, rest time.Duration) {
	for serial := 0; ctx.Err() == nil; serial++ {
		c := commit{message: fmt.Sprint(name, "-", serial), paths: []string{fmt.Sprint(name, "/", serial%3)}, began: time.Now()}
		send := l.publish
		if serial%5 == 4 {
			c.paths, send = append(c.paths, name+"/twin"), l.transact
		}
		if outcome, err := send(ctx, gateway, c); err == nil {
			c.version, c.ended = outcome.Version, time.Now()
			l.mu.Lock()
			l.commits = append(l.commits, c)
			l.mu.Unlock()
		}
		time.Sleep(rest)
	}
}

func (c commit) put(path string) []client.Change {
	return []client.Change{client.Put(path, client.Bytes(c.content(path)))}
}

func (l *load) publish(ctx context.Context, gateway *client.Client, c commit) (client.Outcome, error) {
	return gateway.Publish(ctx, l.namespace, c.put(c.paths[0]), client.PublishOptions{Message: c.message})
}

func (l *load) transact(ctx context.Context, gateway *client.Client, c commit) (client.Outcome, error) {
	txn, err := gateway.Begin(ctx, l.namespace, client.BeginOptions{TTL: time.Minute})
	for _, path := range c.paths {
		if err == nil {
			_, err = txn.Publish(ctx, c.put(path), client.PublishOptions{})
		}
	}
	if err != nil {
		return client.Outcome{}, err
	}
	return txn.Commit(ctx, client.PublishOptions{Message: c.message})
}

func (l *load) acknowledgedSince(moment time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.commits, func(c commit) bool { return c.began.After(moment) })
}
