package notary

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// answerTimeout is how long a notary that is silent holds up one who asks them all.
const answerTimeout = 3 * time.Second

// Call returns a notary's answers to some notes. A note that has only a group is a question.
func Call(ctx context.Context, net *transport.Net, notary transport.Peer, notes ...*consensuspb.Note) ([]*consensuspb.Note, error) {
	response, err := net.Call(ctx, notary, transport.Control, KindNotes, &consensuspb.Notes{Notes: notes})
	if err != nil {
		return nil, err
	}
	answers := &consensuspb.Notes{}
	if answers.UnmarshalVT(response) != nil || len(answers.Notes) != len(notes) {
		return nil, errs.New(errs.Unavailable, "a notary's answer is not understood")
	}
	return answers.Notes, nil
}

func tell(ctx context.Context, net *transport.Net, notary transport.Peer, note *consensuspb.Note) (*consensuspb.Note, error) {
	answers, err := Call(ctx, net, notary, note)
	if err != nil {
		return nil, err
	}
	return answers[0], nil
}

// tellAll returns their answers, with nil for each that has given none in time.
func tellAll(ctx context.Context, net *transport.Net, notaries []transport.Peer, note *consensuspb.Note) []*consensuspb.Note {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answers := make([]*consensuspb.Note, len(notaries))
	for notary, answer := range askEach(ctx, net, notaries, note) {
		answers[slices.Index(notaries, notary)] = answer
	}
	return answers
}

// askEach yields the answers as they come, until ctx ends. A notary that fails has none.
func askEach(ctx context.Context, net *transport.Net, notaries []transport.Peer, note *consensuspb.Note) iter.Seq2[transport.Peer, *consensuspb.Note] {
	type reply struct {
		from   transport.Peer
		answer *consensuspb.Note
	}
	return func(yield func(transport.Peer, *consensuspb.Note) bool) {
		replies := make(chan reply, len(notaries))
		for _, notary := range notaries {
			go func() {
				answer, _ := tell(ctx, net, notary, note)
				replies <- reply{notary, answer}
			}()
		}
		for range notaries {
			r := <-replies
			if r.answer != nil && !yield(r.from, r.answer) {
				return
			}
		}
	}
}

// Try has nodes save their notes, and returns the failures: errs.Full where the disk refuses them, for whatever reason.
// A sound group calls only some notaries, or none, so nothing else shows that one could not.
func Try(ctx context.Context, net *transport.Net, peers []transport.Peer) map[transport.Peer]error {
	failures := map[transport.Peer]error{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range slices.Compact(quorum.PlainNotaries(peers)) {
		calls.Go(func() {
			_, err := net.Call(ctx, id.Peer(), transport.Control, KindNotes, &consensuspb.Notes{Trial: true})
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[id.Peer()] = err
			}
		})
	}
	calls.Wait()
	return failures
}

// EnoughAnswer reports whether a group could both decide and restart with those of a set that answer within the timeout.
func EnoughAnswer(ctx context.Context, net *transport.Net, set quorum.Notaries, timeout time.Duration) bool {
	answers, answered := make(chan transport.Peer, len(set)), map[transport.Peer]bool{}
	for _, id := range set {
		net.Go(id.Peer(), transport.Control, KindNotes, nil, timeout, func(_ []byte, err error) {
			if err != nil {
				id = 0
			}
			answers <- id.Peer()
		})
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Second)
	defer cancel()
	has := func(peer transport.Peer) bool { return answered[peer] }
	for range set {
		select {
		case peer := <-answers:
			answered[peer] = true
			if set.CanNote(has) && set.CanAnswer(transport.Peer{}, has) {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return len(set) == 0
}
