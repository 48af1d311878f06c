package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A client's write that becomes a job may yet be refused, so it waits in the log as a large commit does. Its transaction takes no
// other write meanwhile, and shows no trace of it unless it succeeds.

// await has a write answered by its job. Nothing can stop a deletion, which so needs no trial.
func await(job *pb.Job, waiter *pb.Waiter) *pb.Result {
	job.Waiter, job.OnTrial = waiter, job.Change.GetDelete() == nil
	return apply.Failed(errStillWriting())
}

// waiterOf is nil unless a write waits for the transaction's job.
func waiterOf(t *pb.Transaction) *pb.Waiter {
	if len(t.Jobs) == 0 {
		return nil
	}
	return t.Jobs[0].Waiter
}

// endPiece follows each piece of a job. One that fails its trial has written nothing, so that only its waiter need hear of it.
func (s step) endPiece(lease *pb.Lease, job *pb.Job, trial bool, err error) {
	t, waiter := lease.Transaction, job.Waiter
	switch {
	case waiter == nil || slices.Contains(t.Jobs, job):
		s.fail(lease, err)
	case err != nil:
		s.requests.RecordLate(waiter.Request, apply.Failed(errs.Copy(err)))
		if !trial {
			s.fail(lease, err)
		}
	default:
		asked := []*pb.Change{{Change: waiter.Change, DatedRef: waiter.DatedRef}}
		s.claim(lease, asked[0])
		s.requests.AddRemovals(t, asked)
		s.requests.RecordCall(requests.NewCall(waiter.Call, requests.AddChanges(nil, asked), nil), 0)
		s.requests.RecordLate(waiter.Request, apply.Succeeded(0))
	}
}

// dismissWaiter comes before a transaction's end.
func (s step) dismissWaiter(t *pb.Transaction) {
	if waiter := waiterOf(t); waiter != nil {
		s.requests.RecordLate(waiter.Request, apply.Failed(errs.New(errs.NotFound, "%s has ended while the change was being carried out; nothing was applied", t.Ref)))
	}
}

func errStillWriting() *errs.Error {
	err := errs.New(errs.Unknown, "the change is large, and is still being carried out; ask again")
	err.InProgress = true
	return err
}
