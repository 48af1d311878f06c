package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Folders a/ and b/ are copied to one place. If x moves between them, no version has it twice.
func TestALargeCommitIsInvalidOnlyIfItWritesTwiceAtOneVersion(t *testing.T) {
	for _, refs := range [][2]string{{"~0", "~0"}, {"", "~0"}, {"~0", ""}, {"2999-01-01", "2999-01-01"}, {"", "2999-01-01"}} {
		for _, folders := range []bool{true, false} {
			for moves, code := range map[bool]string{true: errs.Unavailable, false: errs.Invalid} {
				b := newRig(t)
				b.commit(put("a/x", "first"))
				meanwhile := cp("a/x", "b/x", true)
				if !moves {
					b.commit(put("b/x", "first"))
					meanwhile = put("other", "later")
				}
				ref := b.beginWatching()
				for i, from := range []string{"a/", "b/"} {
					change := copyAt(refs[i], from+"x", "e/x")
					if folders {
						change = copyAt(refs[i], from, "e/")
					}
					change.Change.GetCopy().MissingOk = true
					if b.writeBounded(ref, change); i == 0 {
						b.commit(meanwhile)
					}
				}
				if got := b.commitBounded(ref).Error; got.GetCode() != code {
					t.Errorf("from %q, of folders %v: got %v, want %s", refs, folders, got, code)
				}
			}
		}
	}
}

// One commit takes the source away and makes the target, so the condition is false for no copy that is still to be made.
func TestACopyFromAMovingRefHasNoConflictOnceItsSourceHasGone(t *testing.T) {
	for moves, code := range map[bool]string{true: errs.Unavailable, false: errs.Conflict} {
		b := newRig(t)
		b.commit(put("d/x", "first"), put("d/y", "first"))
		s := b.implicitUnread(ifVersion(0, copyAt("~0", "d/", "e/")))
		s.takeVerification(s.question(true))
		s.question(false)
		b.commit(cp("d/x", "e/x", moves))
		b.wantCode(s.answerAtRest().Error, code)
	}
}

// Nothing asks for pieces while the stores are asked, so what comes meanwhile says nothing of whether it can catch up.
func TestALargeCommitIsNotOutrunWhileItWaitsForTheStores(t *testing.T) {
	b := newRig(t)
	b.commit(put("d/a", "first"))
	s := b.implicitUnread(copyAt("~0", "d/", "e/"))
	s.takeVerification(s.question(true))
	second := s.question(false)
	b.machine.pieceWork = 20
	for _, command := range []*pb.Command{advancing(), {Op: &pb.Command_Verification{Verification: second}}} {
		for i := range 200 {
			b.commit(put("other", fmt.Sprint(i)))
		}
		b.apply(command)
	}
	b.wantVersion(s.answerAtRest(), 402)
}

// Only entries of level 0 have such a ref: a gateway now puts a version in its place.
func TestALargeCommitThatWasLoggedWithARelativeRefIsRefusedOnceThatHasPassedExpiredVersions(t *testing.T) {
	b := rigWith(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(2))})
	b.commit(put("d/a", "first"))
	b.commit(put("other", "first"))
	s := b.implicitUnread(copyAt("~1", "d/", "e/"))
	for range 3 {
		b.commit(put("other", "later"))
		b.apply(advancing())
	}
	b.wantCode(s.answerAtRest().Error, errs.Unavailable)
}
