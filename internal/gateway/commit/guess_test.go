package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// guessed has the stores read the sources of some changes on a guess. It returns the publish, and what takes that to the log.
func (r *rig) guessed(changes ...*varvepb.Change) (p *Publish, land func() error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	for _, change := range changes {
		must(r.t, p.Add(change, nil))
	}
	request, err := r.newRequest(r.t.Context(), p.ns, nil)
	must(r.t, err)
	r.eventually("the stores have read the newest version's ranges", func() bool {
		return p.confirmByGuess() && *p.asked.copiesHead == r.describe().Head
	})
	p.verifiedRefs = verifiedRefs{} // Else they would be asked again, if the test were slow.
	return p, func() error {
		_, err := p.commitConfirmed(request, nil, false)
		return err
	}
}

func TestCopiesThatWentByARightGuessTakeOneAttempt(t *testing.T) {
	t.Parallel()
	r, lone := newRig(t, nil, 0), random(100)
	files := r.putTogether("", 3, 100)
	r.put(Destination{}, "lone", lone)
	r.put(Destination{}, "empty", nil)
	deletion := &varvepb.Change{Path: "1", Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
	p, land := r.guessed(copyOf("2", "a", false), deletion, copyOf("lone", "b", true), copyOf("empty", "c", false), copyOf("0", "d", false))
	must(t, land())
	if p.triesLeft != maxTriedAgain {
		t.Errorf("it took %d further tries", maxTriedAgain-p.triesLeft)
	}
	r.wantFile("a", files[2])
	r.wantFile("b", lone)
	r.wantFile("d", files[0])
}

// An upload of equal bytes moves the block to a new pack, and leaves the source's version as it was.
func TestACopyThatWentByAGuessIsVerifiedAgainIfItsBytesLieElsewhere(t *testing.T) {
	t.Parallel()
	for _, rotten := range []bool{false, true} {
		r, data := newCopiesRig(t), random(1000)
		r.put(Destination{}, "a", data)
		p, land := r.guessed(copyOf("a", "b", false))
		r.put(Destination{}, "equal", data)
		if rotten {
			r.rotEverywhere(data[:32])
			r.rotEverywhere(data[:32]) // One segment may have both packs.
		}
		err := land()
		if rotten != errs.Is(err, errs.Damaged) || maxTriedAgain-p.triesLeft != 1 {
			t.Fatalf("got %v after %d further tries", err, maxTriedAgain-p.triesLeft)
		}
		if !rotten {
			r.wantFile("b", data)
		}
	}
}

// Whatever happens to a source between the guess and the entry, the copy has the bytes that the source has by then, or is refused.
func TestACopyThatWentByAGuessTakesWhatItsSourceHasBecome(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	for name, c := range map[string]struct{ before, after []byte }{
		"made":    {nil, random(100)},
		"filled":  {[]byte{}, random(100)},
		"emptied": {random(100), []byte{}},
		"changed": {random(100), random(100)},
		"deleted": {random(100), nil},
	} {
		if c.before != nil {
			r.put(Destination{}, name, c.before)
		}
		p, land := r.guessed(copyOf(name, name+"-copy", false))
		if c.after == nil {
			r.mustChange("", &varvepb.Change{Path: name, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}})
			r.wantCode(name, land(), errs.NotFound)
			continue
		}
		r.put(Destination{}, name, c.after)
		must(t, land())
		if p.triesLeft == maxTriedAgain {
			t.Errorf("a source that was %s has not been read", name)
		}
		r.wantFile(name+"-copy", c.after)
	}
}

func TestACopyThatGuessedItsSourceAbsentIsNotMadeOfRottenBytes(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(1000)
	_, land := r.guessed(copyOf("a", "b", false))
	r.put(Destination{}, "a", data)
	r.rotEverywhere(data[:32])
	r.wantCode("the copy", land(), errs.Damaged)
}
