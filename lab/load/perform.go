package load

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/schedule"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// skipPause keeps a closed loop that has nothing it can do from spinning.
const skipPause = 10 * time.Millisecond

// operation is one arrival in a job's hands.
type operation struct {
	*job
	due time.Time
	// namespace is the one at that index of the ledger.
	namespace *ledger.Namespace
	index     int
}

// perform does one operation, and records it whatever happens.
func (j *job) perform(ctx context.Context, a schedule.Arrival) {
	prefetch.Object(j)
	prefetch.Object(j.last)
	g := j.group
	index := g.namespaces.At(a.Point, j.global)
	o := &operation{job: j, due: a.Due, namespace: j.ledger.Namespaces[index], index: index}
	if !j.abilities.Versioned && g.At != workload.AtHead {
		o.skip(ctx)
		return
	}
	switch g.Op {
	case workload.Publish:
		o.publish(ctx)
	case workload.Copy, workload.Delete:
		o.copyOrDelete(ctx)
	case workload.Read:
		o.read(ctx)
	case workload.List:
		o.list(ctx)
	case workload.Snapshot:
		o.snapshot(ctx)
	case workload.Diff:
		o.diff(ctx)
	}
}

func (o *operation) skip(ctx context.Context) { o.finish(ctx, time.Now(), 0, target.ErrCannot) }

// finish records an operation that ended at that time.
func (o *operation) finish(ctx context.Context, ended time.Time, bytes int64, err error) {
	result := o.classify(err)
	o.group.recorder.RecordBy(o.way(), o.due, ended, result, bytes)
	switch {
	case result == report.Skipped && o.group.Rate == 0:
		sleep(ctx, skipPause)
	case result == report.Refused || result == report.Unknown || result == report.Error:
		o.failed(o.group.Name, err)
	}
}

func (o *operation) way() report.Way {
	if conn, routed := o.conn.(target.Routed); routed && o.group.judged {
		return report.Way{Gateway: conn.Gateway(), Home: o.homes[o.index], Namespace: o.namespace.Name}
	}
	return report.Way{}
}

func (o *operation) classify(err error) report.Result {
	switch {
	case err == nil:
		return report.OK
	case errors.Is(err, target.ErrCannot):
		return report.Skipped
	case errors.Is(err, ledger.ErrWrong):
		return report.Error
	}
	op := o.group.Op
	switch code := errs.Code(err); {
	case code == errs.Conflict && op == workload.Publish:
		return report.Conflict
	case code == errs.NotFound && op != workload.Publish && op != workload.Snapshot:
		return report.Absent
	case code == errs.Unavailable || code == errs.Overloaded || code == errs.Full:
		return report.Refused
	case code == errs.Unknown || (code == "" && op != workload.Read && op != workload.List && op != workload.Diff):
		return report.Unknown
	}
	return report.Error
}
