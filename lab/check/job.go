package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// FirstSnapshot names version 1 of every namespace.
	FirstSnapshot = "first"
	// Few paths keep the jobs in each other's way, and the tree small enough to list at every version.
	folders, filesPerFolder = 4, 4
	// maxResends bounds what a job sends for one write.
	maxResends = 4
	// rawTimeout is how long a job waits for a single attempt.
	rawTimeout     = 3 * time.Second
	meanRest       = 20 * time.Millisecond
	gatewaysPerJob = 4
)

// job is one client of a namespace, which does one thing after another.
type job struct {
	*Recorder
	random    *rand.Rand
	transport http.RoundTripper
	// viaClient makes the Go client the job's door. Either way, its resends may go through gateways.
	viaClient bool
	// limited says that its transport has a folder's access key.
	limited bool
	// client was made when roster was the newest.
	client ClientDoor
	roster *roster

	// seen is the job's last fresh listing, and snapshots the names that it has been given.
	seen      *Call
	snapshots []string
	// crew are the other jobs that write into this one's transactions.
	crew []*job
}

// StartJobs works on the namespace until stop is called. That returns once the jobs have ended, and all that they sent has been delivered.
func (r *Recorder) StartJobs(ctx context.Context, jobs Jobs) (stop func()) {
	var working sync.WaitGroup
	stopped := make(chan struct{})
	start := func(count int, work func(*job, context.Context, <-chan struct{})) {
		for i := range count {
			j := r.newJob(i, &working)
			if r.expires() {
				j.crew = []*job{r.newJob(2*i, &working), r.newJob(0, &working), r.newJob(2+i%2, &working)}
			}
			working.Go(func() { work(j, ctx, stopped) })
		}
	}
	start(jobs.Plain, (*job).runPlain)
	start(jobs.Transactions, (*job).runTransactions)
	start(jobs.Pins, (*job).runPins)
	start(jobs.Sheaves, (*job).runSheaves)
	start(jobs.Watchers, (*job).runWatcher)
	start(jobs.Sentries, (*job).runSentry)
	start(jobs.Scribes, (*job).runScribe)
	start(jobs.Strengtheners, (*job).runStrengthener)
	start(jobs.Tenants, (*job).runTenant)
	start(jobs.S3, (*job).runS3)
	start(jobs.Subscribers, (*job).runSubscriber)
	tell := sync.OnceFunc(func() { close(stopped) })
	forget := context.AfterFunc(ctx, tell)
	return func() {
		forget()
		tell()
		working.Wait()
	}
}

// newJob makes half of all jobs use the Go client, and half of each kind lose replies.
func (r *Recorder) newJob(i int, late *sync.WaitGroup) *job {
	j := &job{Recorder: r, random: r.run.fork(), transport: r.run.transport, viaClient: i%4 < 2, seen: &Call{Version: 1}, snapshots: []string{FirstSnapshot}}
	if i%2 == 1 {
		j.transport = &lossy{next: j.transport, late: late, random: r.run.fork()}
	}
	return j
}

// goClient returns the job's Go client, which has a few of the gateways that were last heard.
func (j *job) goClient() ClientDoor {
	if roster := j.run.roster.Load(); roster != j.roster {
		heard := slices.Clone(roster.heard())
		j.random.Shuffle(len(heard), func(a, b int) { heard[a], heard[b] = heard[b], heard[a] })
		j.roster, j.client = roster, clientOf(heard[:min(len(heard), gatewaysPerJob)], j.transport, JobRetryBudget)
	}
	return j.client
}

// rest returns false, at once, if stop is closed.
func (j *job) rest(stop <-chan struct{}, mean time.Duration) bool {
	pause := time.Duration(j.random.Int64N(int64(2 * mean)))
	if j.load.Hot {
		// The place that is booked here is taken by the step's own calls.
		pause = max(pause, j.run.pacer.book(1))
		defer j.run.pacer.book(-1)
	}
	select {
	case <-stop:
		return false
	case <-time.After(pause):
		return true
	}
}

// runPlain works until stop is closed. It ends the call that it is in, unless ctx ends too.
func (j *job) runPlain(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, j.load.Rest) {
		switch n := j.random.IntN(200); {
		case n < 1:
			j.takeSnapshot(ctx)
		case n < 60:
			j.submit(ctx, j.drawCommit())
		case n < 100:
			j.look(ctx)
			j.submit(ctx, j.drawConditional())
		case n < 120:
			j.look(ctx)
		case n < 150 && j.expires():
			j.probeRetention(ctx)
		case n >= 190 && j.load.LevelThree:
			j.searchLog(ctx)
		case n >= 170 && j.load.LevelThree:
			j.appendSome(ctx, stop)
		default:
			j.readSomething(ctx)
		}
	}
}

func (j *job) oneIn(n int) bool { return j.random.IntN(n) == 0 }

// anyGateway mostly passes over those that are silent, or a few that have gone would take all of a job's time.
func (j *job) anyGateway() Door {
	roster := j.run.roster.Load()
	gateway := roster.all[j.random.IntN(len(roster.all))]
	if slices.Contains(roster.silent, gateway.Name) && !j.oneIn(10) {
		heard := roster.heard()
		gateway = heard[j.random.IntN(len(heard))]
	}
	return rawDoor{gateway.Name, gateway.URL, j.transport}
}

func (j *job) door() Door {
	if j.viaClient {
		return j.goClient()
	}
	return j.anyGateway()
}

func (j *job) doorFor(w *Write) Door {
	if w.appends() {
		return j.anyGateway()
	}
	return j.door()
}

// timeout bounds a call. Now and then a job walks away in the middle of one.
func (j *job) timeout(ctx context.Context, d Door) (context.Context, context.CancelFunc) {
	switch {
	case j.oneIn(50):
		return context.WithTimeout(ctx, time.Duration(j.random.Int64N(int64(10*time.Millisecond))))
	case d.gateway() != "":
		return context.WithTimeout(ctx, rawTimeout)
	}
	return context.WithTimeout(ctx, ClientBound+time.Second)
}

func (j *job) look(ctx context.Context) {
	d := j.door()
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	if call := j.List(ctx, d, 3+j.random.IntN(20), Call{}); call.Code == CodeOK {
		j.seen = call
	}
}

func (j *job) readSomething(ctx context.Context) { j.readThrough(ctx, j.door()) }

func (j *job) readThrough(ctx context.Context, d Door) {
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	call := Call{Path: j.drawPath()}
	switch n := j.random.IntN(8); {
	case n == 0:
		call.Snapshot = j.snapshots[j.random.IntN(len(j.snapshots))]
	case n == 1:
		call.Pin = j.drawVersion()
	case n == 2 && j.seenFile(call.Path).Size > 0:
		size := j.seenFile(call.Path).Size
		call.Pin, call.Offset, call.Length = j.seen.Version, j.random.Int64N(size), 1+j.random.Int64N(size)
	}
	if call.Length == 0 && j.oneIn(8) {
		j.List(ctx, d, 5, Call{Snapshot: call.Snapshot, Pin: call.Pin})
		return
	}
	if library, ok := d.(ClientDoor); ok && call.Length == 0 && j.oneIn(4) {
		calls := []*Call{new(call), new(call), new(call)}
		calls[1].Path, calls[2].Path = j.drawPath(), j.drawPath()
		j.ReadTogether(ctx, library, calls)
		return
	}
	j.Read(ctx, d, call)
}

func (j *job) takeSnapshot(ctx context.Context) {
	// Jobs that have seen about the same version compete for a name.
	w := Write{Snapshot: fmt.Sprintf("cite-%d", j.seen.Version/j.load.CiteEvery)}
	if j.oneIn(2) {
		w.Of = j.seen.Version
	}
	if ack, _ := j.submit(ctx, w); ack != nil {
		j.snapshots = append(j.snapshots, w.Snapshot)
	}
}

// submit sends a write, and then does all that the API calls safe: it repeats a request ID or a key, elsewhere, at the
// same time or after a success, and settles what is in doubt. It returns a success, if there was one.
// For a write with no key, failed says that it is sure never to be applied.
func (j *job) submit(ctx context.Context, draft Write) (ack *Call, failed bool) {
	draft.Skip = j.expires() && len(draft.Changes) > 0 && j.oneIn(2)
	if draft.isCommit() && j.oneIn(2) {
		draft.Key = fmt.Sprintf("key-%016x", j.random.Uint64())
	}
	draft.Limited = j.limited
	w := j.declare(draft)
	d, kind := j.doorFor(w), kindWrite
	req := j.newRequest(w)
	for range 1 + maxResends {
		call := j.attempt(ctx, d, req, kind)
		if call.Code == CodeOK {
			ack = call
		}
		failed = failed || call.Settled || d.gateway() == "" && ack == nil && !call.inDoubt()
		decided := call.isAnswered() || call.Settled || call.Code == client.Denied
		if decided && !j.oneIn(6) || d.gateway() == "" && w.Key == "" {
			break
		}
		switch {
		case d.gateway() == "" || w.Key != "" && j.oneIn(2):
			d, kind, req = j.doorFor(w), kindWrite, j.newRequest(w)
			if j.oneIn(3) {
				d = j.anyGateway()
			}
		case j.oneIn(2):
			d, kind = j.anyGateway(), kindSettle
		default:
			d, kind = j.anyGateway(), kindWrite
		}
	}
	if ack != nil && w.Key != "" && j.oneIn(30) {
		put := Change{Path: j.drawPath(), Content: &Content{Seed: j.random.Uint64(), Size: 99}}
		if j.limited {
			put.Path = j.drawPathIn(tenantFolder)
		}
		thief := j.declare(Write{Key: w.Key, StolenKey: true, Limited: j.limited, Changes: []Change{put}})
		j.attempt(ctx, j.door(), j.newRequest(thief), kindWrite)
	}
	return ack, failed
}

// attempt makes one call. Sometimes a twin races it through another gateway, to repeat or to settle it.
func (j *job) attempt(ctx context.Context, d Door, req request, kind string) *Call {
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	var twin sync.WaitGroup
	defer twin.Wait()
	if d.gateway() != "" && j.oneIn(10) {
		other, kind := j.anyGateway(), []string{kindWrite, kindSettle}[j.random.IntN(2)]
		twin.Go(func() { j.send(ctx, other, req, Call{Kind: kind}) })
	}
	return j.send(ctx, d, req, Call{Kind: kind})
}

func (j *job) drawCommit() Write {
	from := j.random.IntN(folders)
	a, b := fmt.Sprintf("d%d/", from), fmt.Sprintf("d%d/", (from+1+j.random.IntN(folders-1))%folders)
	name := fmt.Sprintf("f%d", j.random.IntN(filesPerFolder))
	others := []Change{
		{Path: a + name},
		{Path: a},
		{Path: b + name, From: a + name},
		{Path: b + name, From: a + name, Move: true},
		{Path: b + name, From: a + name, FromVersion: j.seen.Version},
		{Path: b, From: a},
		{Path: b, From: a, Move: true},
	}
	if j.expires() {
		old := j.drawVersion()
		others = append(others, Change{Path: a, Restore: true, FromVersion: old}, Change{Path: b, From: a, FromVersion: old})
	}
	if j.oneIn(3) {
		return Write{Changes: []Change{others[j.random.IntN(len(others))]}}
	}
	var w Write
	for _, folder := range j.random.Perm(folders)[:1+j.random.IntN(3)] {
		w.Changes = append(w.Changes, Change{Path: fmt.Sprintf("d%d/%s", folder, name), Content: j.drawContent()})
	}
	return w
}

// drawConditional returns a write that counts on what the job last saw.
func (j *job) drawConditional() Write {
	head := j.seen.Version
	if j.oneIn(4) {
		return Write{IfHead: &head, Changes: []Change{{Path: j.drawPath(), Content: j.drawContent()}}}
	}
	version := j.seenFile("lock").Version
	lock := Change{Path: "lock", IfVersion: &version}
	if version == 0 || j.oneIn(2) {
		lock.Content = j.drawContent()
	}
	return Write{Changes: []Change{lock, {Path: j.drawPath(), Content: j.drawContent()}}}
}

func (j *job) seenFile(path string) File {
	for _, file := range j.seen.Files {
		if file.Path == path {
			return file
		}
	}
	return File{}
}

// drawVersion returns a version that the job knows of. Where they expire, it is often one that is about to.
func (j *job) drawVersion() uint64 {
	if j.expires() {
		return j.seen.Version - j.random.Uint64N(min(j.seen.Version, 10<<j.random.IntN(5)))
	}
	return 1 + j.random.Uint64N(max(1, j.seen.Version))
}

func (j *job) drawPath() string {
	return fmt.Sprintf("d%d/f%d", j.random.IntN(folders), j.random.IntN(filesPerFolder))
}

// drawContent returns mostly small files, and some of several blocks. One in five is drawn from a pool that
// changes as versions go by, so that equal blocks are often written at the same time.
func (j *job) drawContent() *Content {
	seed := j.random.Uint64()
	if odds := map[bool]int{false: 5, true: 50}[j.load.Hot]; j.expires() && j.oneIn(odds) {
		return recurring(j.seen.Version/100 + seed%recurringFiles)
	}
	if j.oneIn(5) {
		seed = j.seen.Version/200*20 + seed%20
	}
	sizes := rand.New(rand.NewPCG(seed, 0))
	switch n := sizes.IntN(100); {
	case n < 2:
		return &Content{Seed: seed, Size: 0}
	case n < 3:
		return &Content{Seed: seed, Size: blockSizeBytes + sizes.Int64N(3*blockSizeBytes)}
	}
	return &Content{Seed: seed, Size: 1 + sizes.Int64N(4<<10)}
}
