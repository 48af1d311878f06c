//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// trial is one suite on one new cluster. After a failure or a wrong byte its further steps do nothing.
type trial struct {
	options
	*maker
	checker
	ctx     context.Context
	cluster *cluster
	door    door
	results *table
	err     error
}

func newTrial(ctx context.Context, o options, c *cluster, results *table) (*trial, error) {
	d, err := openDoor(c)
	if err != nil {
		return nil, err
	}
	t := &trial{options: o, maker: newMaker(), ctx: ctx, cluster: c, door: d, results: results}
	t.err = eventually(ctx, func() error { return d.create(ctx) })
	t.warm(t.objects(256, 4*kib), 64)
	t.warm(t.objects(10, 2*mib), 10)
	return t, t.err
}

// warm stores and reads some objects, untimed, and waits for a cluster that is still starting.
func (t *trial) warm(all []object, streams int) {
	t.untimed(len(all), streams, func(i int) error { return eventually(t.ctx, func() error { return t.door.put(t.ctx, all[i]) }) })
	t.untimed(len(all), streams, t.getWhole(all))
}

func (t *trial) untimed(count, streams int, do func(int) error) {
	if t.err == nil {
		t.err = each(count, streams, do)
	}
}

// errTimeUp ends a row that goes by the clock.
var errTimeUp = errors.New("the time is up")

// counted times so many operations, of so many bytes each. Later rows may need them, so it leaves none out.
func (t *trial) counted(name string, bytes int64, streams, count int, do func(int) error) {
	if t.err != nil {
		return
	}
	var done atomic.Int64
	cpu, began := t.cluster.cpuSeconds(), time.Now()
	err := each(count, streams, func(i int) error {
		err := do(i)
		if err == nil {
			done.Add(1)
		}
		return err
	})
	m := measure{bytes, float64(done.Load()), time.Since(began).Seconds(), t.cluster.cpuSeconds() - cpu}
	name = fmt.Sprintf("%s × %d", name, streams)
	if err != nil {
		t.err = fmt.Errorf("%s: %w", name, err)
	} else if strings.Contains(name, t.only) {
		t.results.add(name, t.cluster.label, m)
		fmt.Fprintf(os.Stderr, "%s, %s: %s %s, CPU %s\n", t.cluster.label, name, figure(m.rate()), m.unit(), figure(m.cost()))
	}
}

// clocked times as many operations as fit into the span.
func (t *trial) clocked(name string, bytes int64, streams int, do func(int) error) {
	if strings.Contains(fmt.Sprintf("%s × %d", name, streams), t.only) {
		t.counted(name, bytes, streams, math.MaxInt, t.withinSpan(do))
	}
}

func (t *trial) withinSpan(do func(int) error) func(int) error {
	end := time.Now().Add(t.span)
	return func(i int) error {
		if time.Now().After(end) {
			return errTimeUp
		}
		return do(i)
	}
}

// each calls do with the numbers below count, in some streams. A stream ends at its first failure.
func each(count, streams int, do func(int) error) error {
	var next atomic.Int64
	var all sync.WaitGroup
	failures := make([]error, streams)
	for stream := range streams {
		all.Go(func() {
			var err error
			for err == nil {
				i := int(next.Add(1)) - 1
				if i >= count {
					return
				}
				err = do(i)
			}
			if !errors.Is(err, errTimeUp) {
				failures[stream] = err
			}
		})
	}
	all.Wait()
	return errors.Join(failures...)
}
