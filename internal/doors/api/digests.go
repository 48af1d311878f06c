package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A request waits this long for a digest, and is then told to ask again.
	digestWait = 2 * time.Second
	// One that nobody has asked for in digestLife is given up, or forgotten.
	digestLife    = time.Minute
	digestsAtOnce = 16
	retryPause    = 100 * time.Millisecond
)

// digests works out those of snapshots that are being published. A million files take longer than a request may, so the work goes on
// between a client's attempts.
type digests struct {
	mu   sync.Mutex
	jobs map[string]*digestJob
}

type digestJob struct {
	idle  *time.Timer
	ended chan struct{}
	facts *varvepb.Publication
	err   error
}

func (ds *digests) await(ctx context.Context, d *door, namespace, name string) (*varvepb.Publication, error) {
	snapshot, err := d.findSnapshot(ctx, namespace, name)
	if err != nil {
		return nil, err
	}
	// A forced recovery may lose a snapshot, whose name can then be another version's.
	id := namespace + "@" + snapshot.String()
	job := ds.start(id, admit.CallerOf(ctx), func(ctx context.Context) (*varvepb.Publication, error) { return d.digest(ctx, namespace, snapshot) })
	if job == nil {
		return nil, errs.New(errs.Overloaded, "this gateway is publishing too many snapshots at once; nothing was applied")
	}
	select {
	case <-job.ended:
		if job.err != nil {
			job.idle.Reset(0)
		}
		return job.facts, job.err
	case <-time.After(digestWait):
	case <-ctx.Done():
	}
	working := errs.New(errs.Unavailable, "the digest of %s@%s is still being worked out; nothing was applied, so ask again", namespace, name)
	working.InProgress = true
	return nil, working
}

// start returns the job of that ID, which it begins if there is none. It is nil if too many are under way.
func (ds *digests) start(id, caller string, work func(context.Context) (*varvepb.Publication, error)) *digestJob {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if job := ds.jobs[id]; job != nil {
		job.idle.Reset(digestLife)
		return job
	}
	if ds.underWay() >= digestsAtOnce {
		return nil
	}
	ctx, giveUp := context.WithCancel(admit.WithCaller(context.Background(), caller))
	job := &digestJob{ended: make(chan struct{})}
	job.idle = time.AfterFunc(digestLife, func() {
		giveUp()
		ds.mu.Lock()
		defer ds.mu.Unlock()
		if ds.jobs[id] == job {
			delete(ds.jobs, id)
		}
	})
	ds.jobs[id] = job
	go func() {
		defer close(job.ended)
		job.facts, job.err = work(ctx)
	}()
	return job
}

func (ds *digests) underWay() (count int) {
	for _, job := range ds.jobs {
		select {
		case <-job.ended:
		default:
			count++
		}
	}
	return count
}

func (d *door) digest(ctx context.Context, namespace string, snapshot *varvepb.Snapshot) (*varvepb.Publication, error) {
	// An election must not cost all the pages before it.
	list := func(r *varvepb.ListRequest) (*varvepb.ListResponse, error) {
		for {
			page, err := d.gateway.Reads.List(ctx, r)
			if ctx.Err() != nil || !errs.Is(err, errs.Unavailable) && !errs.Is(err, errs.Overloaded) {
				return page, err
			}
			time.Sleep(retryPause)
		}
	}
	cited := &cite.Citation{Address: namespace + "@" + snapshot.Name}
	var length cite.Length
	if err := cited.WriteManifest(&length, cite.Listed(namespace, snapshot.Name, list)); err != nil {
		return nil, err
	}
	return &varvepb.Publication{
		Version: snapshot.Version, CommittedUnixMs: cmp.Or(snapshot.CommittedUnixMs, snapshot.CreatedUnixMs), Folder: snapshot.Folder,
		Files: uint64(cited.Files), Bytes: uint64(cited.Bytes), Digest: cited.Digest, ManifestBytes: uint64(length),
	}, nil
}
