package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

const (
	watchPoll = 2 * time.Second
	// glanceBound ends a question that only watches, so that one namespace with no leader does not hide the others.
	glanceBound = 2 * time.Second
	// statusPolls is how many rounds of the watch pass for each status, which may make every namespace scan its packs.
	statusPolls = 3
	wholePoll   = 500 * time.Millisecond
)

// startWatch follows who answers, what upkeep does, and where the groups are, so that the run needs to be told nothing.
func (r *Run) startWatch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	repeat := func(gap time.Duration, look func(context.Context)) {
		watchers.Go(func() {
			for ok := true; ok; ok = sleep(ctx, gap) {
				ctx, cancel := context.WithTimeout(ctx, glanceBound)
				look(ctx)
				cancel()
			}
		})
	}
	repeat(watchPoll, func(ctx context.Context) { r.scrape(ctx) })
	repeat(statusPolls*watchPoll, func(ctx context.Context) {
		if status, err := r.patient().Status(ctx); err == nil {
			r.learn(status)
		}
	})
	for _, rec := range r.recorders {
		repeat(watchPoll, func(ctx context.Context) { _, _ = rec.Locate(ctx) }) // No answer leaves a gap in its seats.
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}

// sleep returns false if the context ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// learn takes in the nodes that a status lists.
func (r *Run) learn(status client.Status) {
	var others []Gateway
	for _, node := range status.Nodes {
		if r.config.Discover {
			scheme := "http://"
			if strings.HasPrefix(r.config.Gateways[0].URL, "https://") {
				scheme = "https://"
			}
			if found := (Gateway{node.Name, scheme + node.Address}); slices.Contains(node.Roles, "gateway") {
				r.AddGateway(found)
			} else {
				others = append(others, found)
			}
		}
		r.mu.Lock()
		r.record.Zones[node.Name] = node.Zone
		r.mu.Unlock()
	}
	if len(status.Nodes) > 0 {
		r.others.Store(&others)
	}
}

// scrape returns the metrics of each node that answers, and adds what its counters have risen by to the record.
func (r *Run) scrape(ctx context.Context) map[string]map[string]float64 {
	gateways := r.roster.Load().all
	if others := r.others.Load(); others != nil {
		gateways = slices.Concat(gateways, *others)
	}
	pages := make([]map[string]float64, len(gateways))
	var all sync.WaitGroup
	for i, gateway := range gateways {
		all.Go(func() { pages[i], _ = r.Metrics(ctx, gateway.URL+"/metrics") }) // Without them it is silent.
	}
	if all.Wait(); errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	var silent []string
	heard := map[string]map[string]float64{}
	for i, gateway := range gateways {
		if pages[i] == nil {
			silent = append(silent, gateway.Name)
			continue
		}
		heard[gateway.Name] = pages[i]
		r.addWork(gateway.Name, pages[i])
	}
	r.changeRoster(func(next *roster) { next.silent = silent })
	return heard
}

// addWork counts only what a counter was seen to rise by, so a restart can lose work but never add any.
func (r *Run) addWork(node string, page map[string]float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if before := r.counters[node]; before != nil {
		for metric, now := range page {
			if strings.HasSuffix(metric, "_total") {
				r.record.Work[metric] += max(0, now-before[metric])
			}
		}
	}
	r.counters[node] = page
}

// Metrics reads those that the checks use from a node's page. A node that is turning into a new disk has none for a moment.
func (r *Run) Metrics(ctx context.Context, url string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	text, metrics := string(page), map[string]float64{}
	for _, metric := range []string{MetricRepaired, MetricRecoded, metricMerged, metricCollected, MetricPromoted, MetricAgreements, MetricMismatches, MetricRecovering, MetricMoving} {
		_, rest, _ := strings.Cut(text, "\n"+metric+" ")
		figure, _, _ := strings.Cut(rest, "\n")
		metrics[metric], err = strconv.ParseFloat(figure, 64)
		if err != nil && metric != metricMerged { // The last release has no such metric.
			return nil, fmt.Errorf("%s has no %s", url, metric)
		}
	}
	return metrics, nil
}

// AwaitWhole waits until all packs have their full protection and all groups their voters, on nodes that are up, with none on
// recovery and every audit clean. Nodes may be down. It is a breach if that takes longer than the bound, so the faults must have ended.
// If the context ends first, nothing is recorded.
func (r *Run) AwaitWhole(ctx context.Context) error {
	wait := Wait{Start: r.Now()}
	for logged := wait.Start; ; {
		begun := r.Now()
		s := r.survey(ctx)
		if wait.Lack = r.unhealed(s); wait.Lack == "" || begun > wait.Start+r.config.HealBound {
			wait.End, wait.Last = r.Now(), s
			break
		}
		if r.Now() > logged+10*time.Second {
			logged = r.Now()
			r.config.Log.Info("not whole yet", "lack", wait.Lack)
		}
		// Surveys are not to take the cluster's time from repair.
		if !sleep(ctx, max(wholePoll, r.Now()-begun)) {
			return ctx.Err()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.record.Waits = append(r.record.Waits, wait); wait.Lack != "" {
		return fmt.Errorf("the cluster is not whole after %v: %s", r.config.HealBound, wait.Lack)
	}
	return nil
}

func (r *Run) unhealed(s *Survey) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record.Unhealed(s, &Harm{})
}

// survey audits only if nothing else is amiss.
func (r *Run) survey(ctx context.Context) *Survey {
	s := &Survey{Start: r.Now()}
	glance, cancel := context.WithTimeout(ctx, glanceBound)
	s.Metrics = r.scrape(glance)
	cancel()
	asked := clientOf(r.roster.Load().heard(), r.transport, JobRetryBudget)
	status, err := r.CountVoters(ctx, asked.Client, s)
	s.Status = status
	r.learn(status)
	for _, name := range r.roster.Load().silent {
		if s.Node(name).Up {
			err = errors.Join(err, fmt.Errorf("%s is said to be up, and does not answer", name))
		}
	}
	r.mu.Lock()
	amiss := r.record.Amiss(s, &Harm{})
	r.mu.Unlock()
	if err == nil && amiss == "" {
		err = r.Audit(ctx, s)
	}
	if s.End = r.Now(); err != nil {
		s.Failure = err.Error()
	}
	return s
}

// CountVoters fills in the survey's groups, and returns the status that gave the root's.
func (r *Run) CountVoters(ctx context.Context, asked *client.Client, s *Survey) (status client.Status, err error) {
	var all errgroup.Group
	namespaces := make([]client.Namespace, len(r.recorders))
	all.Go(func() (err error) { status, err = asked.Status(ctx); return err })
	for i, rec := range r.recorders {
		all.Go(func() (err error) { namespaces[i], err = asked.GetNamespace(ctx, rec.Name); return err })
	}
	err = all.Wait()
	s.Groups = map[string][]string{RootName: status.RootReplicas}
	for i, rec := range r.recorders {
		s.Groups[rec.Name] = namespaces[i].Replicas
	}
	return status, err
}

// Audit fills in the survey's audits.
func (r *Run) Audit(ctx context.Context, s *Survey) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.HealBound)
	defer cancel()
	var all errgroup.Group
	audits, d := make([]client.Audit, len(r.recorders)), r.patient()
	for i, rec := range r.recorders {
		all.Go(func() (err error) { audits[i], err = d.Audit(ctx, rec.Name); return err })
	}
	err := all.Wait()
	s.Audits = map[string]client.Audit{}
	for i, rec := range r.recorders {
		s.Audits[rec.Name] = audits[i]
	}
	return err
}
