package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

const (
	readersPerNamespace = 16
	// sheafStride picks the files of a sheaf whose bytes are read back.
	sheafStride = 97
	// RestBound is how long transactions may take to expire, and garbage to go, once the load has stopped.
	// No timer of `varve dev` is over 10 s.
	RestBound = 60 * time.Second
	RestPoll  = 500 * time.Millisecond
)

var errOutOfTime = errors.New("the run has waited as long as it may")

// firstKept is the oldest version that retention is sure to keep at the end.
func (h *History) firstKept() uint64 {
	if !h.expires() || h.Head < h.KeepVersions {
		return 1
	}
	return h.Head - h.KeepVersions + 1
}

// awaitTransactions returns the namespace once it has no transaction, since a large one may still be committing.
func (r *Recorder) awaitTransactions(ctx context.Context, d ClientDoor) (client.Namespace, error) {
	for deadline := time.Now().Add(r.run.config.RestBound); ; time.Sleep(RestPoll) {
		r.dropBranches(ctx, d)
		namespace, err := d.GetNamespace(ctx, r.Name)
		if err != nil || namespace.Transactions+namespace.Branches == 0 {
			return namespace, err
		}
		if time.Now().After(deadline) {
			open, _ := d.ListTransactions(ctx, r.Name) // They only add to the message.
			return namespace, fmt.Errorf("%s: %s still has transactions after %v without load: %+v", collected, r.Name, r.run.config.RestBound, open)
		}
	}
}

// dropBranches deletes those that the jobs have left, since they never expire. Its callers see whether any remain.
func (r *Recorder) dropBranches(ctx context.Context, d ClientDoor) {
	if !r.expires() {
		return
	}
	branches, _ := d.ListBranches(ctx, r.Name)
	for _, branch := range branches {
		_ = d.Transaction(r.Name, branch.Ref).Abort(ctx)
	}
}

// AwaitCollection audits a namespace without load until its garbage has gone, or the time for that is up.
// The last thing that the namespace says of itself is marked as said at rest.
func (r *Recorder) AwaitCollection(ctx context.Context, d ClientDoor) error {
	return r.awaitCollection(ctx, d, time.Now().Add(r.run.config.RestBound), nil)
}

// AwaitRestBound is AwaitCollection for a run that goes on, and so can have no second look after its read-back. Bytes that
// stand still may yet be released, so it is the look at the end of the time that counts.
func (r *Recorder) AwaitRestBound(ctx context.Context, d ClientDoor) error {
	return r.awaitCollection(ctx, d, time.Now().Add(r.run.config.RestBound), new(^uint64(0)))
}

// awaitExactRest follows the read-back, which tells to the byte what the namespace needs. If it kept more when it seemed
// to be at rest, it gets what is left of its time.
func (r *Recorder) awaitExactRest(ctx context.Context, d ClientDoor, deadline time.Time) {
	c := newChecker(r.run.record, r.History)
	rest := r.lastRest()
	if c.gather(); r.Unread != "" || rest == nil || time.Now().After(deadline) || !c.replay() {
		return
	}
	if needed := c.bytesAtRest(rest); needed < rest.Usage.StoredBytes {
		// A call that fails is in the record.
		if err := r.awaitCollection(ctx, d, deadline, &needed); errors.Is(err, errOutOfTime) {
			rest.Usage.AtRest = false
		}
	}
}

func (r *Recorder) awaitCollection(ctx context.Context, d ClientDoor, deadline time.Time, neededBytes *uint64) error {
	var before Usage
	for wasClear, longest := false, time.Duration(0); ; time.Sleep(restBeforeLook(time.Until(deadline), longest)) {
		if r.run.outOfTime() {
			return errOutOfTime
		}
		// An audit takes a while, and one that began in time says nothing of how things stood when that was up.
		began := time.Now()
		isLast := !began.Before(deadline)
		r.dropBranches(ctx, d)
		show, audit := r.ask(ctx, d, kindShow, Call{Expect: ExpectSuccess}), r.ask(ctx, d, kindAudit, Call{Expect: ExpectSuccess})
		if show.Code != CodeOK || audit.Code != CodeOK {
			return fmt.Errorf("audit %s: %s%s", r.Name, show.Message, audit.Message)
		}
		// What a transaction pinned is released only after its end, so the first look that finds none is too early.
		usage, isClear := show.Usage, r.leftover(show, audit) == "" && (neededBytes == nil || *neededBytes == show.Usage.StoredBytes)
		if usage.StoredBytes == before.StoredBytes && wasClear && isClear || isLast {
			snapshots, err := d.ListSnapshots(ctx, r.Name)
			kept, _, keptErr := r.listKept(ctx, d)
			usage.Cited = kept
			for _, snapshot := range snapshots {
				if snapshot.Folder != "" {
					usage.Parts = append(usage.Parts, snapshot.Version)
				} else {
					usage.Cited = append(usage.Cited, snapshot.Version)
				}
			}
			usage.AtRest = true
			return errors.Join(err, keptErr)
		}
		before, wasClear, longest = *usage, isClear, max(longest, time.Since(began))
	}
}

// restBeforeLook has the last look begin when the time is up, and not after a rest or another look that runs past that.
func restBeforeLook(left, longestLook time.Duration) time.Duration {
	if left < RestPoll+2*longestLook {
		return left
	}
	return RestPoll
}

// ReadBack records the namespace's final state: every version's listing, every file at the version that wrote it,
// and every file of every snapshot. It stops at the first failure. No write may be under way.
func (r *Recorder) ReadBack(ctx context.Context, doors []ClientDoor) error {
	namespace, err := r.awaitTransactions(ctx, doors[0])
	if err != nil {
		return err
	}
	snapshots, err := doors[0].ListSnapshots(ctx, r.Name)
	if err != nil {
		return err
	}
	r.Head, r.Snapshots = namespace.Head, map[string]uint64{}
	r.noteLabels(snapshots)
	places, err := r.readThinned(ctx, doors[0])
	if err != nil {
		return err
	}
	for version := r.firstKept(); version <= r.Head; version++ {
		places = append(places, Call{Final: true, Pin: version})
	}
	for _, snapshot := range snapshots {
		r.Snapshots[snapshot.Name] = snapshot.Version
		places = append(places, Call{Final: true, Snapshot: snapshot.Name})
	}
	if r.expires() {
		r.List(ctx, doors[0], 0, Call{Final: true, Pin: r.Head, Path: ledgerFolder})
		for _, place := range places {
			place.Path = sheafFolder
			places = append(places, place)
		}
	}
	readers, failed := errgroup.WithContext(ctx)
	readers.SetLimit(readersPerNamespace)
	for i := 0; i < len(places) && failed.Err() == nil; i++ {
		readers.Go(func() error { return r.readBackAt(ctx, doors[i%len(doors)], places[i]) })
	}
	return readers.Wait()
}

func (r *Recorder) readBackAt(ctx context.Context, d ClientDoor, place Call) error {
	listing := r.List(ctx, d, 0, place)
	calls := []*Call{listing}
	for _, file := range listing.Files {
		if file.Path != signaturePath && (place.Snapshot != "" || file.Version == place.Pin || place.Pin == r.firstKept() || r.isKept(place.Pin)) {
			place.Path, place.Member = file.Path, 0
			calls = append(calls, r.Read(ctx, d, place), r.Stat(ctx, d, place))
			for place.Member = sheafFiles - 1; isSheaf(file.Path) && place.Member > 0; place.Member -= sheafStride {
				calls = append(calls, r.Read(ctx, d, place))
			}
		}
	}
	for _, call := range calls {
		if call.Code != CodeOK {
			return fmt.Errorf("read back %s: %s", r.address(*call), call.Message)
		}
	}
	return nil
}
