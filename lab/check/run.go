package check

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// Config says which cluster to load, and how.
type Config struct {
	Seed     uint64
	Gateways []Gateway
	// Transport carries all that the run sends. If it is nil, that is TCP, with the key and the CAFile of Credentials.
	Transport   http.RoundTripper
	Credentials client.Config
	Load        Load
	Log         *slog.Logger
	// Prefix starts the name of each namespace, so that a cluster can take one run after another.
	Prefix string
	// Discover takes the gateways from the cluster's status, also those that join later. Gateways then need no names.
	Discover bool
	// HealBound is how long AwaitWhole waits, and RestBound how long garbage may take to go once the load has stopped.
	// Unset, they are the constants of those names, which suit timers of 10 s or less.
	HealBound, RestBound time.Duration
	// WaitAtMost, if set, bounds all the waits of Finish together. It then still reads back, and the run cannot pass.
	WaitAtMost time.Duration
	// Scripted says that the caller writes every fault and survey into the Record itself, and that no disk fills, none is slow
	// and no zone is lost. The run then watches nothing by itself, and is judged more narrowly.
	Scripted bool
}

// Run is a load on a cluster, and the record of it. Its methods are safe for concurrent use, but for those that start and end it.
type Run struct {
	config    Config
	transport http.RoundTripper
	epoch     time.Time
	recorders []*Recorder
	roster    atomic.Pointer[roster]
	// others are the nodes that are no gateways. Only their metrics are asked for.
	others atomic.Pointer[[]Gateway]
	pacer  pacer

	calls, answered, commits atomic.Int64
	// stops end the jobs, and stopWatch the watch.
	stops     []func()
	stopWatch func()
	// timeUp is closed once WaitAtMost has passed.
	timeUp <-chan struct{}

	// mu guards the rest.
	mu     sync.Mutex
	random *rand.Rand
	record *Record
	// counters are what each gateway last showed of its metrics.
	counters map[string]map[string]float64
}

// Start makes the namespaces and starts the jobs, which work until Finish, or until the context ends.
func Start(ctx context.Context, config Config) (*Run, error) {
	r, err := Open(ctx, config)
	if err != nil {
		return nil, err
	}
	for _, rec := range r.recorders {
		r.stops = append(r.stops, rec.StartJobs(ctx, rec.load.Jobs))
	}
	r.stopWatch = r.startWatch(ctx)
	return r, nil
}

// Open makes the namespaces and starts nothing, for a caller with a script of its own.
func Open(ctx context.Context, config Config) (*Run, error) {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.HealBound, config.RestBound = cmp.Or(config.HealBound, HealBound), cmp.Or(config.RestBound, RestBound)
	r := &Run{config: config, transport: config.Transport, epoch: time.Now(), random: rand.New(rand.NewPCG(config.Seed, 1)), stopWatch: func() {}}
	if r.transport == nil {
		var err error
		if r.transport, err = NewTransport(config.Credentials); err != nil {
			return nil, err
		}
	}
	r.counters = map[string]map[string]float64{}
	r.record = &Record{Format: recordFormat, Seed: config.Seed, Epoch: r.epoch, Untold: !config.Scripted, Zones: map[string]string{}, Work: map[string]float64{}}
	status, err := r.meet(ctx)
	if err != nil {
		return nil, err
	}
	load, err := config.Load.fitted(status.NodesUp)
	if err != nil {
		return nil, err
	}
	if r.record.Load = load; load.CallsPerSecond > 0 {
		r.pacer.gap = time.Duration(float64(time.Second) / load.CallsPerSecond)
	}
	for _, namespace := range load.Namespaces {
		if err := r.create(ctx, load, namespace); err != nil {
			return nil, fmt.Errorf("set up %s%s: %w", config.Prefix, namespace.Name, err)
		}
	}
	return r, nil
}

// meet asks the cluster who it is.
func (r *Run) meet(ctx context.Context) (client.Status, error) {
	config := client.Config{RetryBudget: ProbeRetryBudget, Transport: r.transport}
	for _, gateway := range r.config.Gateways {
		config.Endpoints = append(config.Endpoints, gateway.URL)
	}
	first, err := client.New(config)
	if err != nil {
		return client.Status{}, err
	}
	status, err := first.Status(ctx)
	if err != nil {
		return status, err
	}
	if r.roster.Store(&roster{}); !r.config.Discover {
		r.roster.Store(&roster{all: slices.Clone(r.config.Gateways)})
	}
	if r.learn(status); len(r.roster.Load().all) == 0 {
		return status, fmt.Errorf("the cluster lists no gateway")
	}
	return status, nil
}

// create also makes the first version and its snapshot, for the probes to read.
func (r *Run) create(ctx context.Context, load Load, n NamespaceLoad) error {
	h := &History{Name: r.config.Prefix + n.Name, Protection: n.Protection, Copies: load.Copies, Stripe: load.Stripe, KeepVersions: n.KeepVersions, KeepFor: n.KeepFor}
	settings := client.Settings{Protection: h.Protection, Copies: h.Copies, Stripe: h.Stripe, BlockSize: blockSizeBytes, KeepVersions: &h.KeepVersions, KeepFor: &h.KeepFor}
	h.Thins = n.Thins
	if h.Thins {
		settings.KeepHourly = new(thinFor)
	}
	if h.QuotaBytes = n.QuotaBytes; n.QuotaBytes != 0 {
		settings.QuotaBytes = &n.QuotaBytes
	}
	if n.StagedBytes != 0 {
		settings.MaxStagedBytes, settings.HardCap = n.StagedBytes, new(false)
	}
	d, random := r.patient(), r.fork()
	created, err := d.CreateNamespace(ctx, h.Name, client.CreateOptions{Settings: settings, Replicas: n.Replicas})
	if err == nil && len(created.Replicas) == 0 {
		created, err = d.GetNamespace(ctx, h.Name) // Its group had not answered yet.
	}
	if err != nil {
		return err
	}
	h.Replicas = created.Replicas
	rec := &Recorder{run: r, load: n, NamespaceID: created.ID, salt: random.Uint64(), History: h}
	r.recorders, r.record.Namespaces = append(r.recorders, rec), append(r.record.Namespaces, h)
	files := []Change{{Path: "d0/f0", Content: &Content{Seed: random.Uint64(), Size: 1000}}, {Path: "d0/f1", Content: &Content{Seed: random.Uint64(), Size: 2 * blockSizeBytes}}}
	for _, w := range []Write{{Changes: files}, {Snapshot: FirstSnapshot}} {
		if call := rec.send(ctx, d, rec.newRequest(rec.declare(w)), Call{Kind: kindWrite}); call.Code != CodeOK {
			return fmt.Errorf("%s", call.Message)
		}
	}
	if n.Jobs.Tenants > 0 && r.config.Credentials.AccessKey != "" {
		if err := rec.admitTenant(ctx, d); err != nil {
			return err
		}
	}
	_, err = rec.Locate(ctx)
	return err
}

func (r *Run) fork() *rand.Rand {
	r.mu.Lock()
	defer r.mu.Unlock()
	return rand.New(rand.NewPCG(r.random.Uint64(), r.random.Uint64()))
}

// Now is the time on the record's clock.
func (r *Run) Now() time.Duration { return time.Since(r.epoch) }

// Namespaces returns their names.
func (r *Run) Namespaces() (names []string) {
	for _, rec := range r.recorders {
		names = append(names, rec.Name)
	}
	return names
}

// Recorders returns one for each namespace, in the load's order.
func (r *Run) Recorders() []*Recorder { return r.recorders }

// Recorder returns the namespace's, or nil.
func (r *Run) Recorder(namespace string) *Recorder {
	if i := slices.Index(r.Namespaces(), namespace); i >= 0 {
		return r.recorders[i]
	}
	return nil
}

// Record returns the record as it grows. Only a Scripted run may touch it before Finish.
func (r *Run) Record() *Record { return r.record }

// Tolerance is how many disks can be lost at once with no block lost.
func (r *Run) Tolerance() int { return int(min(r.record.Load.Copies-1, r.record.Load.Stripe.Parity)) }

// Note adds a fault to the record, once it is over. No fault has to be noted, but one that is can be drawn and judged.
func (r *Run) Note(fault Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults = append(r.record.Faults, fault)
}

// Progress counts the calls so far; those that got a success, a conflict or not_found; and the commits that were acknowledged.
type Progress struct{ Calls, Answered, Commits int64 }

// Progress says how far the run has come.
func (r *Run) Progress() Progress {
	return Progress{r.calls.Load(), r.answered.Load(), r.commits.Load()}
}

// HasRepaired reports whether any node has yet been seen to repair a shard.
func (r *Run) HasRepaired() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record.Work[MetricRepaired] > 0
}

// Probe writes and lists a namespace while the caller knows what must come of that: ExpectSuccess, within ProbeRetryBudget, if it
// has a majority and stores enough; or ExpectRefusal, explicit and in bounded time, if it has no majority until Probe returns.
// It goes through the gateways that are named, which must be running and in reach of the clients, or else through all that answer.
// A refusal is required of each named gateway alone, too. The answers are judged with the record; Probe reports whether all were as expected.
func (r *Run) Probe(ctx context.Context, namespace, expect string, gateways ...string) bool {
	roster := r.roster.Load()
	through := slices.DeleteFunc(slices.Clone(roster.all), func(g Gateway) bool { return !slices.Contains(gateways, g.Name) })
	var doors []Door
	budget := ProbeRetryBudget
	if expect == ExpectRefusal {
		budget = JobRetryBudget
		for _, gateway := range through {
			doors = append(doors, r.direct(gateway.Name))
		}
	}
	if len(through) == 0 {
		through = roster.all
	}
	return r.Recorder(namespace).Probe(ctx, expect, append(doors, clientOf(through, r.transport, budget))...)
}

// Each works on all namespaces at once.
func (r *Run) Each(do func(*Recorder)) {
	var all sync.WaitGroup
	for _, rec := range r.recorders {
		all.Go(func() { do(rec) })
	}
	all.Wait()
}

// StopLoad returns once the jobs have ended, and all that they sent has been delivered.
func (r *Run) StopLoad() {
	if len(r.stops) == 0 {
		return
	}
	r.mu.Lock()
	r.record.LoadEnded = r.Now()
	r.mu.Unlock()
	var all sync.WaitGroup
	for _, stop := range r.stops {
		all.Go(stop)
	}
	all.Wait()
	r.stops = nil
}

// Close ends all that the run has started. Finish does that too.
func (r *Run) Close() {
	r.StopLoad()
	r.stopWatch()
	if r.config.Transport == nil {
		(&http.Client{Transport: r.transport}).CloseIdleConnections()
	}
}

// Finish stops the load, waits for protection and for collection, reads everything back, and audits. The faults must have ended,
// and whatever needs an operator must have had one. What goes wrong is in the record, for Check to find.
func (r *Run) Finish(ctx context.Context) *Record {
	defer r.Close()
	r.StopLoad()
	log := r.config.Log
	log.Info("the load has stopped; waiting for full protection")
	waiting := ctx
	if r.config.WaitAtMost > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, r.config.WaitAtMost)
		defer cancel()
		r.timeUp = waiting.Done()
	}
	whole := r.AwaitWhole(waiting) == nil
	r.stopWatch()
	restBy := time.Now().Add(r.config.RestBound)
	if whole {
		log.Info("waiting for the garbage to go")
		// A call that fails is in the record.
		r.Each(func(rec *Recorder) { _ = rec.awaitCollection(ctx, r.patient(), restBy, nil) })
	}
	log.Info("reading back")
	doors := r.readers(ctx)
	r.Each(func(rec *Recorder) {
		if err := rec.ReadBack(ctx, doors); err != nil {
			rec.Unread = err.Error()
		}
	})
	if whole {
		// Reads find corrupt shards, so repair may have work once more.
		log.Info("auditing")
		_ = r.AwaitWhole(waiting) // It is in the record.
		for _, rec := range r.recorders {
			rec.awaitExactRest(ctx, r.patient(), restBy)
		}
	}
	r.record.CutShort = r.outOfTime()
	return r.record
}

func (r *Run) outOfTime() bool {
	select {
	case <-r.timeUp:
		return true
	default:
		return false
	}
}

// readers returns a door for each gateway that is up.
func (r *Run) readers(ctx context.Context) (doors []ClientDoor) {
	s := &Survey{}
	s.Status, _ = r.patient().Status(ctx) // Without it, no gateway is singled out.
	for _, gateway := range r.roster.Load().heard() {
		if s.Node(gateway.Name).Up {
			doors = append(doors, clientOf([]Gateway{gateway}, r.transport, ProbeRetryBudget))
		}
	}
	if len(doors) == 0 {
		return []ClientDoor{r.patient()}
	}
	return doors
}
