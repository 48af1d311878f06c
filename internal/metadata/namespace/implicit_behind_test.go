package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAnImplicitTransactionThatOthersHavePassedIsAnsweredAsASmallCommitWouldBe(t *testing.T) {
	for name, c := range map[string]struct {
		change *pb.Change
		want   string
	}{
		"a condition that holds now":        {ifVersion(2, del("lock")), ""},
		"one that held at the base":         {ifVersion(1, del("lock")), errs.Conflict},
		"one that never held":               {ifVersion(7, del("lock")), errs.Conflict},
		"one on a file that has gone":       {ifVersion(7, del("gone")), errs.Conflict},
		"a file that has come":              {ifVersion(2, del("d/new")), ""},
		"a copy of that":                    {cp("d/new", "copy", false), ""},
		"a folder that has come":            {folderCopy("e/", true), ""},
		"no source, and a changed target":   {ifVersion(7, cp("absent", "lock", false)), errs.Conflict},
		"no source, and a target that fits": {ifVersion(2, cp("absent", "lock", false)), errs.NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			var answers [2]*varvepb.Error
			var files [2]uint64
			for i := range answers {
				b := newRig(t)
				b.wantVersion(b.commit(put("lock"), put("gone")), 1)
				implicit := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 60_000}}}).Outcome.Transaction
				b.wantVersion(b.commit(put("lock", "second"), put("d/new"), del("gone")), 2)
				command := b.request(nil, c.change.CloneVT())
				if i == 1 {
					b.wantVersion(b.apply(b.awaitedWrite(implicit, c.change.CloneVT())), 0)
					command = b.committing(implicit)
				}
				answers[i] = b.outcome(command).Error
				files[i] = b.machine.header.Files
			}
			if b := answers[0]; b.GetCode() != c.want || b.String() != answers[1].String() || files[0] != files[1] {
				t.Fatalf("a small commit and an implicit transaction get %v, and leave %v files", answers, files)
			}
		})
	}
}
