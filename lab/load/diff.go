package load

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// diffAttempts bounds the chase after the edge of retention, which moves while a diff is on its way.
const diffAttempts = 3

// diff compares the head with an earlier version, and has found nothing if that kept expiring under it.
func (o *operation) diff(ctx context.Context) {
	if !o.abilities.Diffs {
		o.skip(ctx)
		return
	}
	bounded, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	back := uint64(o.group.VersionsBack.Draw(o.random))
	ended, err := o.diffOnce(bounded, back)
	for attempt := 1; attempt < diffAttempts && errs.Is(err, errs.NotFound); attempt++ {
		if err = o.learnHead(bounded); err != nil {
			ended = time.Now()
			break
		}
		ended, err = o.diffOnce(bounded, back)
	}
	o.finish(ctx, ended, 0, err)
}

// diffOnce also returns when the answer came, since judging it is not the store's time.
func (o *operation) diffOnce(ctx context.Context, back uint64) (time.Time, error) {
	n := o.namespace
	from := n.Back(back)
	head := n.Head()
	diff, err := o.conn.Diff(ctx, n.Name, from.Ref.Version)
	ended := time.Now()
	switch {
	case err == nil:
		err = n.CheckDiff(from, head, diff)
	case errs.Is(err, errs.NotFound):
		err = cmp.Or(n.CheckUnlisted(from, err), err)
	}
	return ended, err
}

// learnHead tells the ledger how far other generators have moved the head.
func (o *operation) learnHead(ctx context.Context) error {
	_, err := o.listOnce(ctx, o.namespace.Head(), workload.Folder{End: o.ledger.Tree.Slots()}, 1)
	return err
}
