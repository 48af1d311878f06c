package mirror

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// followerHoldLife is how long the source keeps its versions for a mirror that gets no further. Its owner has set a retention in
// order to bound its disks, so a mirror that is stuck must not hold them for good.
const followerHoldLife = time.Hour

// sourceHold keeps the source's versions from the mirror's head on, however short its retention.
type sourceHold struct {
	*job

	// tending is held while the hold is being moved.
	tending sync.Mutex
	base    uint64
	tended  time.Time
	// isOwn is set once this run has made the hold, and so knows its base.
	isOwn bool
	// progress is the job's at the last renewal.
	progress int64

	mu  sync.Mutex
	ref string
}

func (h *sourceHold) current() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ref
}

// tend moves the hold up to the mirror's head, or renews it if the mirror is getting on all the same. It reports whether there is another now.
func (h *sourceHold) tend(ctx context.Context) (moved bool, err error) {
	h.tending.Lock()
	defer h.tending.Unlock()
	if time.Since(h.tended) < contactEvery {
		return false, nil
	}
	source, mirror, err := h.describe(ctx)
	if err != nil {
		return false, err
	}
	progress := h.steps.Load() + h.sentBytes.Load()
	switch expires := source.Settings.GetKeepVersions() != 0 || source.Settings.GetKeepForMs() != 0; {
	case !expires:
		return h.release(ctx), nil
	case !h.isOwn || mirror.Head > h.base:
		moved, err = true, h.move(ctx, source, mirror.Head)
	case progress != h.progress:
		_, err = h.From.Transaction(h.Source, h.current()).Renew(h.source.bind(ctx))
		if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Denied) { // A recovery or the source's owner has ended it.
			moved, err = true, h.move(ctx, source, mirror.Head)
		}
	}
	// A source that has no room for a hold can still be read.
	if err != nil && !errs.Is(err, errs.Full) {
		return false, h.source.blamed(err)
	}
	h.tended, h.progress = time.Now(), progress
	return moved, nil
}

// move holds the source's newest version if the mirror's has expired there, which is then as far as the mirror has to skip.
func (h *sourceHold) move(ctx context.Context, source *pb.Namespace, head uint64) error {
	begin := func(ref string) (*client.Transaction, error) {
		options := client.BeginOptions{ReadOnly: true, HoldsLater: true, Ref: ref, TTL: followerHoldLife, Author: "mirror"}
		return h.From.Begin(h.source.bind(ctx), h.Source, options)
	}
	t, err := begin(client.VersionRef(max(head, source.Oldest)))
	if errs.Is(err, errs.NotFound) {
		t, err = begin("")
	}
	if err != nil {
		return err
	}
	h.replace(ctx, t.Ref)
	h.base, h.isOwn = t.Base, true
	return nil
}

// release reports whether there was a hold.
func (h *sourceHold) release(ctx context.Context) bool {
	h.isOwn = false
	return h.replace(ctx, "")
}

func (h *sourceHold) replace(ctx context.Context, ref string) (hadOne bool) {
	h.mu.Lock()
	old := h.ref
	h.ref = ref
	h.mu.Unlock()
	h.endHold(ctx, old)
	return old != ""
}

// endHold does not wait long for a source that has gone.
func (j *job) endHold(ctx context.Context, ref string) {
	if ref == "" {
		return
	}
	brief, cancel := context.WithTimeout(context.WithoutCancel(j.source.bind(ctx)), releaseTimeout)
	defer cancel()
	_ = j.From.Transaction(j.Source, ref).Abort(brief) // Otherwise it expires.
}
