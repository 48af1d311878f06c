package commit

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// branchHistories are how a branch can come to be, after a question about it. Each returns what is to follow that question.
var branchHistories = map[string]func(r *rig) (meanwhile func()){
	"made": func(r *rig) func() { return func() { r.beginRef("branch") } },
	"merged and made": func(r *rig) func() {
		r.put(Destination{Transaction: r.beginRef("branch")}, "note", random(100))
		must(r.t, r.merge("branch", ""))
		return func() { r.beginRef("branch") }
	},
	"made anew": func(r *rig) func() {
		r.put(Destination{Transaction: r.beginRef("branch")}, "note", random(100))
		return func() {
			must(r.t, r.merge("branch", ""))
			r.beginRef("branch")
		}
	},
}

func TestAWriteToABranchThatIsMadeAfterItsVerificationTakesNoRottenFile(t *testing.T) {
	t.Parallel()
	for history, prepare := range branchHistories {
		for name, change := range map[string]*varvepb.Change{
			"v1": copyOfFolder("d/", "v1", "e/"), "~0": copyOfFolder("d/", "~0", "e/"), "within": copyOfFolder("d/", "", "e/"), "rollback": restoreOf("r/", "v2"),
		} {
			t.Run(fmt.Sprint(history, " ", name), func(t *testing.T) {
				t.Parallel()
				r, data := newCopiesRig(t), random(wholeBlock)
				r.put(Destination{}, "d/z", data)
				r.mustChange("", copyOf("d/z", "r/z", false))
				r.put(Destination{}, "r/z", random(100))
				meanwhile := prepare(r)
				r.rotCopies(data[wholeBlock-100:])
				if err := r.changeSource("branch", change.CloneVT(), meanwhile); !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
					t.Fatalf("got %v, for a write of a file that had rotted before it was asked for", err)
				}
			})
		}
	}
}

func TestACopyToABranchThatStaysAwayIsNotFound(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.put(Destination{}, "d/z", random(100))
	if err := r.changeSource("branch", copyOfFolder("d/", "v1", "e/"), func() {}); !errs.Is(err, errs.NotFound) {
		t.Fatalf("got %v", err)
	}
}

// verifiedMerge is `verified` for the commit of a transaction or branch.
func (r *rig) verifiedMerge(ref string) (land func() error) {
	ns, err := r.namespaces.Lookup(r.t.Context(), tiles)
	must(r.t, err)
	request, err := r.newRequest(r.t.Context(), ns, nil)
	must(r.t, err)
	commit := &pb.CommitTransaction{Transaction: ref}
	must(r.t, request.confirmTransaction(r.t.Context(), commit))
	request.evidence = nil // Else they would be asked again, if the test were slow.
	return func() error {
		// A later branch of the name would be refused without its ID, whatever the stores had been asked.
		open, err := r.RenewTransaction(r.t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: ref})
		must(r.t, err)
		commit.BranchId = open.GetBranchId()
		_, err = request.decide(r.t.Context(), &pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
		return err
	}
}

func TestAMergeIsNotAcknowledgedOnTheReadingOfAnEarlierWrite(t *testing.T) {
	t.Parallel()
	for name, branch := range map[string]string{"branch": "branch", "transaction": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lateFile(t, func(r *rig, _ []byte, rot func()) error {
				ref := r.beginRef(branch)
				write := r.verified(ref, copyOf("old", "e/z", false))
				rot()
				merge := r.verifiedMerge(ref)
				must(r.t, write())
				return merge()
			})
		})
	}
}

func TestTheMergeOfABranchThatIsMadeAfterItsVerificationHasItRead(t *testing.T) {
	t.Parallel()
	for history, prepare := range branchHistories {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			lateFile(t, func(r *rig, _ []byte, rot func()) error {
				meanwhile := prepare(r)
				merge := r.verifiedMerge("branch")
				meanwhile()
				r.mustChange("branch", copyOf("old", "e/z", false))
				rot()
				return merge()
			})
		})
	}
}

// The rotten file shows whether the stores are asked about the other folder.
func TestALargeMoveInABranchHasNothingReadThatIsWrittenToAnotherFolder(t *testing.T) {
	t.Parallel()
	r, data, late := newCopiesRig(t), random(wholeBlock), random(100)
	r.manyPacks("d/")
	r.fill("d/empty")
	branch := Destination{Transaction: r.beginRef("branch")}
	move := r.verified("branch", copyOf("d/", "e/", true))
	r.put(branch, "d/z", late)
	r.put(branch, "other/z", data)
	r.rotCopies(data[wholeBlock-100:])
	must(t, move())
	r.put(branch, "other/z", random(100))
	must(t, r.merge("branch", ""))
	r.wantFile("e/z", late)
}

func TestALargeMoveInABranchHasWhatIsWrittenToItsSourceRead(t *testing.T) {
	t.Parallel()
	lateFile(t, func(r *rig, _ []byte, rot func()) error {
		r.manyPacks("d/")
		r.fill("d/empty")
		first := r.verified(r.beginRef("branch"), copyOf("old", "d/z", false))
		rot()
		second := r.verified("branch", copyOf("d/", "e/", true))
		must(r.t, first())
		return r.merged("branch", second())
	})
}
