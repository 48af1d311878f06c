package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// once gives every attempt of a request the same answer (rule 9). Failures are recorded too: else a
// late copy of a request that was told "conflict" could still win.
func (s step) once(command *pb.Command) *pb.Result {
	id := command.Request
	if result := s.requests.Recorded(id); result != nil {
		return result
	}
	if s.waitsToCommit(id) {
		return apply.Failed(errStillChecking())
	}
	if s.waitsForJob(id) {
		return apply.Failed(errStillWriting())
	}
	if err := s.requests.Check(command); err != nil {
		return apply.Failed(err)
	}
	result := s.markShown(command, s.serve(command))
	// These judge the attempt and not the request, which may be sent again in another form or later.
	if len(result.Refusals) == 0 && !result.TooLarge && !result.SourceChanged && !result.Error.GetInProgress() && !result.Error.GetSendBytes() {
		s.requests.Record(id, result)
	}
	return result
}

func (s step) waitsToCommit(id *varvepb.RequestId) bool {
	return slices.ContainsFunc(s.Header.Committing, func(lease uint64) bool {
		return requests.SameRequest(s.leases.Open[lease].Transaction.Commit.RequestId, id)
	})
}

func (s step) waitsForJob(id *varvepb.RequestId) bool {
	return slices.ContainsFunc(s.Header.Working, func(lease uint64) bool {
		waiter := waiterOf(s.leases.Open[lease].Transaction)
		return waiter != nil && requests.SameRequest(waiter.Request, id)
	})
}

func errStillChecking() *errs.Error {
	err := errs.New(errs.Unknown, "the commit is large, and is still being checked; ask again")
	err.InProgress = true
	return err
}

// follows reports whether a commit repeats one that waits ahead of it.
func (m *Machine) follows(lease uint64) bool {
	t := m.leases.Open[lease].GetTransaction()
	if !requests.Repeatable(t) {
		return false
	}
	for _, ahead := range m.header.Committing {
		if ahead == lease {
			break
		}
		if requests.Repeats(t, m.leases.Open[ahead].Transaction) {
			return true
		}
	}
	return false
}
