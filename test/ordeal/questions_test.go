package ordeal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// questionTimeout keeps questions coming while the cluster cannot answer.
	questionTimeout = 3 * time.Second
	questionGap     = 400 * time.Millisecond
)

// question asks one gateway something that depends on a page which was acknowledged before. It returns a client's
// error, or one of its own if the answer is stale.
type question func(ctx context.Context, c *client.Client, known page) error

func (d *diary) questions() map[string]question {
	atLeast := func(version uint64, known page, err error) error {
		if err != nil {
			return err
		}
		return unless(version >= known.version, "the answer is of version %d", version)
	}
	return map[string]question{
		"a fresh read": func(ctx context.Context, c *client.Client, known page) error {
			return reads(ctx, c, client.Address{Namespace: d.ns.Name, Path: known.path}, known.data)
		},
		"a read of a version": func(ctx context.Context, c *client.Client, known page) error {
			return reads(ctx, c, d.address(known), known.data)
		},
		"a listing": func(ctx context.Context, c *client.Client, known page) error {
			listed, err := c.List(ctx, client.Address{Namespace: d.ns.Name, Path: known.path}, client.ListOptions{})
			return atLeast(listed.At, known, err)
		},
		"the head": func(ctx context.Context, c *client.Client, known page) error {
			ns, err := c.GetNamespace(ctx, d.ns.Name)
			return atLeast(ns.Head, known, err)
		},
		"a write if absent": func(ctx context.Context, c *client.Client, known page) error {
			outcome, err := c.Publish(ctx, d.ns.Name, []client.Change{client.Put(known.path, client.Bytes(nil)).IfAbsent()}, client.PublishOptions{})
			if client.Code(err) == client.Conflict {
				return nil
			} else if err != nil {
				return err
			}
			return fmt.Errorf("it made version %d", outcome.Version)
		},
		// An empty file needs no store, so only the group can refuse it.
		"a write": func(ctx context.Context, c *client.Client, known page) error {
			path := rand.Text()
			outcome, err := c.Publish(ctx, d.ns.Name, []client.Change{client.Put(path, client.Bytes(nil))}, client.PublishOptions{})
			if err := atLeast(outcome.Version, known, err); err != nil {
				return err
			}
			return d.record(page{version: outcome.Version, path: path})
		},
	}
}

// interrogate puts every question to every gateway, over and over, and fails the test on a stale or wrong answer.
// finish waits until each gateway has answered each once more.
func (d *diary) interrogate() (finish func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var asking sync.WaitGroup
	d.t.Cleanup(asking.Wait)
	var owed sync.Map
	var keys []string
	for _, gateway := range d.Names() {
		c := d.ClientWith(client.Config{Endpoints: d.Endpoints(gateway), RetryBudget: time.Second})
		for name, ask := range d.questions() {
			key := name + " through " + gateway
			keys = append(keys, key)
			asking.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(questionGap) {
					_, last := owed.Load(key)
					known := d.newest()
					attempt, end := context.WithTimeout(ctx, questionTimeout)
					err := ask(attempt, c, known)
					if err == nil && last {
						owed.Delete(key)
					} else if err != nil && !costsOnlyTime(err) && !endedBy(attempt, err) {
						d.t.Errorf("%s, after %v was acknowledged: %v", key, known, err)
						owed.Delete(key)
						end()
						return
					}
					end()
				}
			})
		}
	}
	return func() {
		d.t.Helper()
		for _, key := range keys {
			owed.Store(key, true)
		}
		await(d.t, "every gateway to answer", func() error {
			var left []string
			owed.Range(func(key, _ any) bool { left = append(left, key.(string)); return true })
			return unless(len(left) == 0 || d.t.Failed(), "there is no answer to %s", strings.Join(left, ", "))
		})
		cancel()
		asking.Wait()
	}
}

func endedBy(ctx context.Context, err error) bool {
	return ctx.Err() != nil && errors.Is(err, ctx.Err())
}
