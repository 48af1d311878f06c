package mirror

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// batchesAhead have their blocks sent while an earlier one is being imported.
const batchesAhead = 8

// transfer imports versions, or one branch or folder's snapshot, and knows where the mirror stands.
type transfer struct {
	*job
	head uint64
	// transaction takes the parts. staged is the last of them, until its version is made.
	transaction string
	staged      *pb.StagedVersion
	// skips is set while it goes past versions that have expired at the source.
	skips bool
	// folder is the snapshot that is being brought without its version.
	folder *pb.Snapshot
	// branch is the name of the one that is being brought, which is also its transaction.
	branch   string
	branchID uint64
	// follows is set if what is written to it meanwhile will come in another pass. leftOut says that some file was left to that.
	follows, leftOut bool
	fresh            *freshBlocks
}

// run imports all that `read` gives. Reading, sending blocks and importing go on side by side.
func (t *transfer) run(outer context.Context, read func(context.Context, sink) error) error {
	group, ctx := errgroup.WithContext(outer)
	queue, blocks := make(chan *shipment, batchesAhead), newShipper(ctx, t.job, t.branch)
	blocks.snapshot = t.folder.GetName()
	if t.follows {
		blocks.replaced, blocks.fresh = &sync.Map{}, t.fresh
	}
	// A failure to read or to send ends the run only in its turn, so that all before it is kept.
	var readErr error
	group.Go(func() error {
		defer close(queue)
		b := &batcher{onlyParts: t.branch != "" || t.folder != nil, emit: func(next batch) error {
			s := blocks.plan(next)
			group.Go(func() error { blocks.send(ctx, s); return nil })
			select {
			case queue <- s:
				return nil
			case <-ctx.Done():
				return stopped(ctx)
			}
		}}
		if readErr = read(ctx, b.add); readErr == nil {
			readErr = b.flush()
		}
		return nil
	})
	group.Go(func() error {
		for s := range queue {
			if err := <-s.sent; err != nil {
				return err
			}
			if t.follows {
				listed := len(s.part.Changes)
				s.part.Changes = slices.DeleteFunc(s.part.Changes, func(c *pb.FeedChange) bool { return blocks.isReplaced(c.File) })
				t.leftOut = t.leftOut || len(s.part.Changes) < listed
			}
			if err := t.importBatch(ctx, s.batch); err != nil {
				return err
			}
			group.Go(func() error { blocks.release(ctx, s); return nil })
		}
		return readErr
	})
	err := group.Wait()
	if err == nil && t.following {
		blocks.releaseBranch(outer)
	}
	return err
}

func (t *transfer) importBatch(ctx context.Context, b batch) error {
	if b.part != nil {
		return t.importPart(ctx, b.part)
	}
	for left := b.whole; len(left) > 0; {
		outcome, err := t.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Versions{Versions: &pb.ImportVersions{Versions: left}}})
		if err == nil {
			t.arrive(outcome.Version)
		} else if errs.From(err, "").SendAlone {
			err = t.importPart(ctx, left[0])
		}
		if err != nil {
			return err
		}
		for len(left) > 0 && left[0].After < t.head {
			left = left[1:]
		}
	}
	return nil
}

func (t *transfer) importPart(ctx context.Context, part *pb.FeedVersion) (err error) {
	makesVersion := t.branch == "" && t.folder == nil
	if part.From == "" && makesVersion {
		t.transaction, err = t.begin(ctx)
		if err == nil && t.skips {
			err = t.keepOwn(ctx)
		}
		if err != nil {
			return err
		}
	}
	step := &pb.ImportRequest_Part{Part: &pb.ImportPart{Transaction: t.transaction, BranchId: t.branchID, Part: part, OfFolder: t.folder}}
	if _, err := t.apply(ctx, &pb.ImportRequest{Step: step}); err != nil || !makesVersion {
		return err
	}
	if t.staged = (&pb.StagedVersion{Entry: part.Entry, Next: part.Next, Gaps: part.Gaps}); part.Next == "" {
		return t.commit(ctx)
	}
	t.steps.Add(1)
	return nil
}

func (j *job) begin(ctx context.Context) (transaction string, _ error) {
	if j.finished {
		return j.beginHealing(ctx)
	}
	outcome, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Begin{Begin: &pb.ImportBegin{}}})
	return outcome.GetTransaction(), err
}

// commit makes the staged version. If some of its bytes have been lost since they were staged, it must be brought anew.
func (t *transfer) commit(ctx context.Context) error {
	ctx = t.mirror.bind(ctx)
	staged := t.To.Transaction(t.Name, t.transaction)
	outcome, err := staged.Commit(ctx, client.PublishOptions{})
	if err == nil {
		t.arrive(outcome.Version)
	} else if errs.Is(err, errs.Damaged) && staged.Abort(ctx) == nil {
		return errs.New(errs.Unavailable, "version %d has lost bytes while it was staged (%v)", t.staged.GetEntry().GetVersion(), err)
	}
	return err
}

func (t *transfer) arrive(head uint64) {
	t.head, t.transaction, t.staged = head, "", nil
	t.steps.Add(1)
}

// nextVersion follows the head, beyond the gap that the staged version tells of.
func (t *transfer) nextVersion() uint64 {
	if gaps := t.staged.GetGaps(); len(gaps) > 0 && gaps[0].LastVersion == t.head {
		return gaps[0].ResumedVersion
	}
	return t.head + 1
}

// stagedUpTo returns the path at which a version goes on.
func (t *transfer) stagedUpTo(version uint64) string {
	if t.staged.GetEntry().GetVersion() != version {
		return ""
	}
	return t.staged.Next
}
