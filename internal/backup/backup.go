// Package backup owns the copy of each namespace's metadata that lies on stores outside its replicas (docs/troubleshooting.md#backup).
//
// A namespace's leader (Source) sends two stores (Keeper) its rows now and then, which is a base, and its applied entries each second.
// Committed entries are the same on every replica, so a new leader just goes on from what a keeper says that it has.
// Rows and entries are opaque bytes here. A recovery finds the newest copy, and reads it back (restore.go).
//
// It promises that an entry counts as backed up only once a store outside the replicas has synced a base and all that follows it up to
// that entry, or the root has recorded that there is no backup (listing.go); that a keeper gives a copy up only when others have as much; and that
// it takes nothing from an era that it knows to have ended. model/backup.pml checks this.
package backup

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/backuppb"
)

const (
	kindParcel = transport.KindBackup + iota // Parcel, answered by Holdings
	kindFetch                                // Fetch, answered by records
	kindMarks                                // Marks, one way
)

const (
	// DefaultEvery is how often entries are sent, unless something waits for them.
	DefaultEvery = time.Second
	// callTimeout is for a keeper whose disk is slow. The transport notices a silent one far sooner.
	callTimeout = 15 * time.Second
)

func deliver(ctx context.Context, net *transport.Net, to transport.Peer, parcel *backuppb.Parcel) ([]*backuppb.Holding, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := net.Call(ctx, to, transport.Calls, kindParcel, parcel)
	if err != nil {
		return nil, err
	}
	answer := &backuppb.Holdings{}
	if answer.UnmarshalVT(response) != nil || len(answer.Holdings) != len(parcel.Items) {
		return nil, errors.New("a keeper's answer is not understood")
	}
	return answer.Holdings, nil
}

// deliverEach is deliver with the failure of the call as that of every item.
func deliverEach(ctx context.Context, net *transport.Net, to transport.Peer, parcel *backuppb.Parcel) []*backuppb.Holding {
	holdings, err := deliver(ctx, net, to, parcel)
	for len(holdings) < len(parcel.Items) {
		holdings = append(holdings, &backuppb.Holding{Failure: err.Error()})
	}
	return holdings
}
