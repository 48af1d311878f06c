package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

const (
	surveyPoll = 150 * time.Millisecond
	// glanceBound ends a survey that only watches, so that a namespace with no leader does not hide the others.
	glanceBound = 2 * time.Second
)

// startWatching surveys the cluster, and asks where the jobs' files lie, until the function that it returns is called.
func (h *healingRun) startWatching() (stop func()) {
	var watchers sync.WaitGroup
	stopped := make(chan struct{})
	stopStats, random := h.startJobs(func(int) check.Jobs { return check.Jobs{Watchers: 1} }), h.fork()
	watchers.Go(func() {
		for pause(random, stopped, surveyPoll) {
			ctx, cancel := context.WithTimeout(h.t.Context(), glanceBound)
			s := &check.Survey{Start: h.Now()}
			_ = h.glance(ctx, s, false) // What it saw before it failed still counts.
			h.file(s)
			cancel()
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		stopStats()
		watchers.Wait()
	})
}

func (h *healingRun) file(s *check.Survey) {
	s.End = h.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.record.Surveys = append(h.record.Surveys, s)
}

// examine takes a whole survey, and says what has yet to heal.
func (h *healingRun) examine(harm *check.Harm) string {
	ctx, cancel := context.WithTimeout(h.t.Context(), check.GatewayBound)
	defer cancel()
	s := &check.Survey{Start: h.Now()}
	err := h.glance(ctx, s, false)
	_, uncounted := h.CountVoters(ctx, h.surveyor, s)
	err = errors.Join(err, uncounted, h.scrape(ctx, s))
	// No shard is read before then, so that the store has to find the rotten one by itself.
	if err == nil && h.record.Amiss(s, harm) == "" {
		if err = h.glance(ctx, &check.Survey{}, true); err == nil {
			err = h.Audit(h.t.Context(), s)
		}
	}
	if err != nil {
		s.Failure = err.Error()
	}
	h.file(s)
	return h.record.Unhealed(s, harm)
}

// glance asks for the status, and then for the keepsakes' layouts. It can also read each shard from the disk that is to have it.
func (h *healingRun) glance(ctx context.Context, s *check.Survey, read bool) (err error) {
	h.mu.Lock()
	paths := slices.Clone(h.keepsakes)
	h.mu.Unlock()
	if s.Status, err = h.surveyor.Status(ctx); err != nil {
		return err
	}
	if _, err := h.peer.Map(ctx); err != nil {
		return err
	}
	var all errgroup.Group
	layouts := make([][]check.Layout, len(h.recorders))
	for i, rec := range h.recorders {
		all.Go(func() error {
			for _, path := range paths {
				layout, err := h.locate(ctx, rec, path, read)
				if err != nil {
					return fmt.Errorf("%s of %s: %w", path, rec.Name, err)
				}
				layouts[i] = append(layouts[i], layout)
			}
			return nil
		})
	}
	err = all.Wait()
	s.Layouts = slices.Concat(layouts...)
	return err
}

func (h *healingRun) locate(ctx context.Context, rec *check.Recorder, path string, read bool) (check.Layout, error) {
	places, err := h.peer.Places(ctx, rec.NamespaceID, path)
	if err != nil || len(places) != 1 {
		return check.Layout{}, fmt.Errorf("%d places: %v", len(places), err)
	}
	layout, pack := check.Layout{Namespace: rec.Name, Path: path}, places[0].Pack
	for _, shard := range pack.Shards {
		if layout.Shards = append(layout.Shards, h.holder(rec, pack, shard)); read {
			if _, err := h.peer.Fetch(ctx, rec.NamespaceID, pack, shard); err != nil {
				return layout, err
			}
		}
	}
	return layout, nil
}

func (h *healingRun) holder(rec *check.Recorder, pack *blockpb.Pack, shard *blockpb.Shard) check.Holder {
	named := h.peer.ShardOf(rec.NamespaceID, pack, shard)
	return check.Holder{Node: named.Node, Disk: shard.Incarnation, Shard: fmt.Sprint(named.Name)}
}

// scrape fails softly, unlike the harness: a node that is turning into a new disk has no metrics for a moment.
func (h *healingRun) scrape(ctx context.Context, s *check.Survey) error {
	var all errgroup.Group
	running := h.cluster.Running()
	pages := make([]map[string]float64, len(running))
	for i, name := range running {
		all.Go(func() (err error) { pages[i], err = h.Metrics(ctx, h.cluster.Node(name).Metrics); return err })
	}
	err := all.Wait()
	s.Metrics = map[string]map[string]float64{}
	for i, name := range running {
		s.Metrics[name] = pages[i]
	}
	return err
}
