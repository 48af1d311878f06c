package host

import (
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/admission"
)

// queueDelay is above the gateways' own, since a refusal here comes after the bytes are stored. It matters when so many
// gateways serve one namespace that the little which each lets through adds up to a queue.
const queueDelay = 40 * time.Millisecond

// admit refuses a batch if its own group's queue is old. Otherwise it returns what to call in place of done.
func (s *Server) admit(group uint64, done func(any, error)) (func(any, error), error) {
	// A batch mixes keys, so here each group stands for itself.
	flow := admission.Flow{Namespace: group, Key: strconv.FormatUint(group, 36)}
	if err := s.batches.Check(flow); err != nil {
		return nil, err
	}
	work := s.batches.BeginAtOnce(flow)
	return func(result any, err error) {
		work.End(err == nil)
		done(result, err)
	}, nil
}

// RefusedBatches returns how many batches the leaders here have turned away for the age of their queues.
func (s *Server) RefusedBatches() uint64 { return s.batches.Refused() }
