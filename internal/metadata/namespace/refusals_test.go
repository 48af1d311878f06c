package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// runOnAfterRefusals returns the code of each write, and the commit's result. The job leaves a note for each refusal.
func (b *rig) runOnAfterRefusals(changes ...*pb.Change) (codes []string, _ *pb.Result) {
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	for i, change := range changes {
		code := b.writeInto(ref, change.CloneVT()).Error.GetCode()
		if codes = append(codes, code); code != "" {
			b.wantCode(b.writeInto(ref, put(fmt.Sprint("notes/", i), code)).Error, "")
		}
		b.restart()
	}
	return codes, b.commitUnderKey(ref, "job")
}

func TestARepeatIsRefusedJustWhatItsFirstRunWas(t *testing.T) {
	for name, job := range map[string][]*pb.Change{
		"two deletions":            {del("absent"), del("tmp")},
		"a deletion and a create":  {del("absent"), ifVersion(0, put("state", "s"))},
		"two creates":              {ifVersion(0, put("config", "default")), ifVersion(0, put("state", "s"))},
		"two copies":               {ifVersion(0, cp("tmp", "config", false)), ifVersion(0, cp("tmp", "state", false))},
		"a file that comes later":  {del("state"), put("out", "o")},
		"a file that goes later":   {ifVersion(0, put("doomed", "d"))},
		"a second try":             {ifVersion(9, put("config", "mine")), ifVersion(1, put("config", "mine"))},
		"its own lock":             {ifVersion(0, put("lock", "mine")), ifVersion(0, put("lock", "mine"))},
		"two folders":              {wholeFolder(cp("none/", "out/", true)), wholeFolder(cp("in/", "out/", true)), put("out/index", "i")},
		"a folder and its mark":    {wholeFolder(cp("in/", "out/", true)), ifVersion(0, put("out/_SUCCESS", "s")), ifVersion(0, put("out/_SUCCESS", "t"))},
		"a folder and a rename":    {wholeFolder(cp("in/", "out/", true)), cp("out/a", "out/c", true)},
		"a file that it has moved": {wholeFolder(cp("in/", "out/", true)), ifVersion(0, put("out/a", "default"))},
		"its own folder":           {put("new/a", "a"), wholeFolder(cp("new/", "out/", true)), wholeFolder(cp("new/", "out/", true))},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRigAt(t, level.Two)
			b.commit(puts("config", "tmp", "doomed", "in/a", "in/b", "out/old")...)
			first, made := b.runOnAfterRefusals(job...)
			b.wantVersion(made, 2)
			b.commit(put("config", "edited"), put("state", "later"), del("doomed"))
			b.keepOnlyTheHead()
			again, result := b.runOnAfterRefusals(job...)
			if !slices.Equal(first, again) {
				t.Errorf("the writes got %q, and then %q", first, again)
			}
			b.wantReplay(result, 2)
			b.expireAll()
		})
	}
}

// The command line names the newest version by its number.
func TestARepeatIsRefusedACopyThatItTakesFromALaterVersion(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(puts("config", "default")...)
	run := func() *pb.Result {
		change := ifVersion(0, cp("default", "config", false))
		change.Change.GetCopy().FromRef = fmt.Sprint("v", b.machine.header.Head)
		codes, result := b.runOnAfterRefusals(change)
		if codes[0] != errs.Conflict {
			t.Errorf("the copy gets %q", codes[0])
		}
		return result
	}
	b.wantVersion(run(), 2)
	b.commit(put("config", "edited"))
	b.keepOnlyTheHead()
	b.wantReplay(run(), 2)
}

func TestARepeatThatWasRefusedForItsFirstRunNeverPublishes(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.runOnAfterRefusals(del("late"))
	b.commit(put("late", "1"))
	b.keepOnlyTheHead()
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	b.wantCode(b.writeInto(ref, del("late")).Error, errs.NotFound)
	b.wantCode(b.writeInto(ref, put("a", "1")).Error, "")
	b.wantCode(b.commitUnderKey(ref, "another").Error, errs.Invalid)
}

func TestAJobThatWentOnAfterManyRefusalsIsReplayedWhileItsBaseIsKept(t *testing.T) {
	b := newRig(t)
	b.commit(put("tmp", "1"))
	var job []*pb.Change
	for i := range maxRefusals + 1 {
		job = append(job, del(fmt.Sprint("absent/", i)))
	}
	job = append(job, del("tmp"))
	first, _ := b.runOnAfterRefusals(job...)
	again, result := b.runOnAfterRefusals(job...)
	if !slices.Equal(first, again) {
		t.Errorf("the writes got %q, and then %q", first, again)
	}
	b.wantReplay(result, 2)
	b.keepOnlyTheHead()
	b.wantAlreadyCommitted(2)
}
