package commit

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// commitChanges makes one commit, or one write to a transaction. Its files are empty.
func (r *rig) commitChanges(transaction string, changes ...*varvepb.Change) (*varvepb.Outcome, error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: transaction}, 0)
	must(r.t, err)
	defer p.Close()
	for _, change := range changes {
		must(r.t, p.Add(change, upload.Whole{Reader: bytes.NewReader(nil)}))
	}
	return p.Commit(nil)
}

func (r *rig) mustChange(transaction string, changes ...*varvepb.Change) {
	r.t.Helper()
	_, err := r.commitChanges(transaction, changes...)
	must(r.t, err)
}

func copyOfFolder(from, ref, to string) *varvepb.Change {
	return &varvepb.Change{Path: to, Recursive: true, Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: from, FromRef: ref}}}
}

// It takes many entries to pass over the files that the folder has at other versions.
func TestAChangeToAnAbsentFolderIsNotFoundInATransactionHoweverLargeThatIsAtOtherVersions(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.mustChange("", putOf("june/z"), putOf("readme"))
	r.mustChange("", &varvepb.Change{Path: "june/z", Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}})
	begun, err := r.BeginTransaction(t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles})
	must(t, err)
	for part := range 25 {
		var puts []*varvepb.Change
		for i := range 1000 {
			puts = append(puts, putOf(fmt.Sprint("june/", part, "-", i)))
		}
		r.mustChange("", puts...)
	}

	r.mustChange(begun.Transaction, putOf("kept"))
	for _, change := range []*varvepb.Change{
		copyOfFolder("june/", "v2", "release/"), copyOfFolder("june/", "", "release/"),
		{Path: "june/", Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}},
	} {
		if _, err := r.commitChanges(begun.Transaction, change); !errs.Is(err, errs.NotFound) {
			t.Fatalf("%v gave %v, want not_found", change, err)
		}
	}
	r.mustChange(begun.Transaction, copyOfFolder("june/", "v1", "release/"))
	_, err = r.CommitTransaction(t.Context(), &varvepb.CommitTransactionRequest{Namespace: tiles, Transaction: begun.Transaction})
	must(t, err)
	r.wantFile("kept", nil)
	r.wantFile("release/z", nil)
}
