package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// WatchedVersion is a new version.
type WatchedVersion struct {
	LogEntry
	// RecoveredFrom is set on the first version after a recovery, or after a mirror's forced promotion. It is the version that the
	// namespace went on from, and any that were made between the two are lost. Such a version comes to the watchers of every folder.
	RecoveredFrom *uint64 `json:"recovered_from,omitempty"`
}

// WatchOptions shape a watch.
type WatchOptions struct {
	// After is the last version that the caller has dealt with. Nil means the newest.
	After *uint64
	// OnReached, if set, is told where the watch begins, and then how far it has come each time that the caller has had all up to there.
	// To go on from that number spares a quiet folder's watch the versions that it has passed over, which may expire.
	OnReached func(version uint64)
	// OnOutage, if set, is told each time that the cluster has not answered for the retry budget. The watch goes on.
	OnOutage func(error)
}

// Watch yields each new version of a namespace, or each that changes something in a folder, once and in order, until the context
// ends. Once the cluster has answered, it waits out any outage. It ends with NotFound if versions have expired before it could give
// them, or the namespace is deleted, and with Damaged and LostVersion if a recovery has lost the version that it had reached.
func (c *Client) Watch(ctx context.Context, of Address, options WatchOptions) iter.Seq2[WatchedVersion, error] {
	return func(yield func(WatchedVersion, error) bool) {
		ctx := WithSameNamespaces(ctx)
		folder, err := c.watchedFolder(ctx, of)
		// The first request does not wait, so that a cluster which cannot be reached at all is not waited for.
		in := &varvepb.WatchRequest{Namespace: of.Namespace, Folder: folder, After: options.After, WaitMs: 1}
		// Each poll wakes many watchers at once, which would hold up the commits at the namespace's own gateways (journal 445).
		spread := rand.Uint64()
		for answered := false; err == nil; {
			var out varvepb.WatchResponse
			err = c.query(ctx, c.newRetrier(spread), "Watch", in, &out)
			if err != nil {
				if answered && waitOut(ctx, err, options.OnOutage) {
					err = nil
				}
				continue
			}
			for _, version := range out.Versions {
				if !yield(decodeWatched(version), nil) {
					return
				}
			}
			if options.OnReached != nil {
				options.OnReached(out.Reached)
			}
			answered, in.After, in.WaitMs = true, &out.Reached, 0
		}
		yield(WatchedVersion{}, err)
	}
}

// waitOut reports whether an error may pass, and pauses if so.
func waitOut(ctx context.Context, err error, tell func(error)) bool {
	if Code(err) != Unavailable && Code(err) != Overloaded || ctx.Err() != nil {
		return false
	}
	if tell != nil {
		tell(err)
	}
	return sleep(ctx, 250*time.Millisecond)
}

// watchedFolder refuses a file, whose changes a watch on a folder of its name would never give.
func (c *Client) watchedFolder(ctx context.Context, of Address) (string, error) {
	if of.Ref != "" {
		return "", invalid("a watch follows the newest version, and takes no @%s; give the version to begin after instead", of.Ref)
	}
	if err := of.check(names.CheckPrefix); err != nil || !of.mayBeFolder() {
		return of.Path, err
	}
	switch _, err := c.Stat(ctx, of); {
	case err == nil:
		return "", invalid("%s is a file, and only a namespace or a folder can be watched", of)
	case Code(err) != NotFound:
		return "", err
	}
	return of.Path + "/", nil
}

func decodeWatched(version *varvepb.WatchedVersion) WatchedVersion {
	watched := WatchedVersion{LogEntry: decodeEntry(version.GetEntry())}
	if version.Recovery != nil {
		watched.RecoveredFrom = &version.Recovery.LastVersion
	}
	return watched
}
