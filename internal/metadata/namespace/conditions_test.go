package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Another commit writes a target of a large copy that is to overwrite nothing, at each moment of the copy's life in turn.
func TestALargeCopysConditionFailsOnlyWhileTheCopyHasASource(t *testing.T) {
	for _, move := range []bool{true, false} {
		for moment, met := 0, true; met; moment++ {
			b, puts := newRig(t), []*pb.Change{}
			for i := range 20 {
				puts = append(puts, put(fmt.Sprint("d/", i)))
			}
			b.wantVersion(b.commit(puts...), 1)
			b.machine.pieceWork, met = 16, false
			copying := b.implicit(ifVersion(0, wholeFolder(cp("d/", "c/", false))))
			for round := 0; b.machine.header.Head == 1 && b.machine.Progress().Urgent; round++ {
				if met = round == moment; met {
					b.wantVersion(b.commit(cp("d/1", "c/1", move)), 2)
				}
				b.apply(advancing())
			}
			// As a small commit, it would succeed both before a move and after it.
			if result := b.outcome(copying.commit); met && !move {
				b.wantCode(result.Error, errs.Conflict)
			} else if result.Error != nil {
				t.Fatalf("with a move before piece %d: %v", moment, result.Error)
			}
		}
	}
}
