package promises

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

const (
	readersPerNamespace = 16
	// sheafStride picks the files of a sheaf whose bytes are read back.
	sheafStride = 97
	// restBound is how long transactions may take to expire, and garbage to go, once the load has stopped.
	// No timer of `varve dev` is over 10 s.
	restBound = 60 * time.Second
	restPoll  = 500 * time.Millisecond
)

// firstKept is the oldest version that retention is sure to keep at the end.
func (h *History) firstKept() uint64 {
	if !h.expires() || h.Head < h.KeepVersions {
		return 1
	}
	return h.Head - h.KeepVersions + 1
}

// awaitTransactions returns the namespace once it has no transaction, since a large one may still be landing.
func (r *recorder) awaitTransactions(ctx context.Context, d libraryDoor) (client.Namespace, error) {
	for deadline := time.Now().Add(restBound); ; time.Sleep(restPoll) {
		namespace, err := d.GetNamespace(ctx, r.Name)
		if err != nil || namespace.Transactions == 0 {
			return namespace, err
		}
		if time.Now().After(deadline) {
			open, _ := d.ListTransactions(ctx, r.Name) // They only add to the message.
			return namespace, fmt.Errorf("%s: %s still has transactions after %v without load: %+v", collected, r.Name, restBound, open)
		}
	}
}

// awaitCollection audits a namespace without load until its garbage has gone, or the time for that is up.
// The last thing that the namespace says of itself is marked as said at rest.
func (r *recorder) awaitCollection(ctx context.Context, d libraryDoor) error {
	var before Usage
	wasClear := false
	for deadline := time.Now().Add(restBound); ; time.Sleep(restPoll) {
		show, audit := r.ask(ctx, d, kindShow, Call{Expect: expectSuccess}), r.ask(ctx, d, kindAudit, Call{Expect: expectSuccess})
		if show.Code != codeOK || audit.Code != codeOK {
			return fmt.Errorf("audit %s: %s%s", r.Name, show.Message, audit.Message)
		}
		// What a transaction pinned is released only after its end, so the first look that finds none is too early.
		usage, isClear := show.Usage, r.leftover(show, audit) == ""
		if usage.StoredBytes == before.StoredBytes && wasClear && isClear || time.Now().After(deadline) {
			snapshots, err := d.ListSnapshots(ctx, r.Name)
			for _, snapshot := range snapshots {
				usage.Cited = append(usage.Cited, snapshot.Version)
			}
			usage.AtRest = true
			return err
		}
		before, wasClear = *usage, isClear
	}
}

// readBack records the namespace's final state: every version's listing, every file at the version that wrote it,
// and every file of every snapshot. It stops at the first failure. No write may be under way.
func (r *recorder) readBack(ctx context.Context, doors []libraryDoor) error {
	namespace, err := r.awaitTransactions(ctx, doors[0])
	if err != nil {
		return err
	}
	snapshots, err := doors[0].ListSnapshots(ctx, r.Name)
	if err != nil {
		return err
	}
	r.Head, r.Snapshots = namespace.Head, map[string]uint64{}
	var places []Call
	for version := r.firstKept(); version <= r.Head; version++ {
		places = append(places, Call{Final: true, Pin: version})
	}
	for _, snapshot := range snapshots {
		r.Snapshots[snapshot.Name] = snapshot.Version
		places = append(places, Call{Final: true, Snapshot: snapshot.Name})
	}
	if r.expires() {
		r.list(ctx, doors[0], 0, Call{Final: true, Pin: r.Head, Path: ledgerFolder})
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

func (r *recorder) readBackAt(ctx context.Context, d libraryDoor, place Call) error {
	listing := r.list(ctx, d, 0, place)
	calls := []*Call{listing}
	for _, file := range listing.Files {
		if file.Path != signaturePath && (place.Snapshot != "" || file.Version == place.Pin || place.Pin == r.firstKept()) {
			place.Path, place.Member = file.Path, 0
			calls = append(calls, r.read(ctx, d, place), r.stat(ctx, d, place))
			for place.Member = sheafFiles - 1; isSheaf(file.Path) && place.Member > 0; place.Member -= sheafStride {
				calls = append(calls, r.read(ctx, d, place))
			}
		}
	}
	for _, call := range calls {
		if call.Code != codeOK {
			return fmt.Errorf("read back %s: %s", r.address(*call), call.Message)
		}
	}
	return nil
}
