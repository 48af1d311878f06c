package namespace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Whoever may read may ask, so a transaction's files are not shown.
func TestABranchsOwnFilesAreListedWhenLostAndHeal(t *testing.T) {
	b, _ := branched(t, 2)
	want := func(wanted ...string) {
		t.Helper()
		for _, due := range []time.Time{{}, time.Unix(1, 0)} { // With the second, every page ends as soon as it may.
			var files []string
			for from, more := []byte(nil), true; more; more = len(from) > 0 {
				rows := b.db.View(b.group)
				rows.SetDue(due)
				page := Answer(rows, &pb.Query{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{From: from}}}, 0).Lost
				rows.Close()
				for _, f := range page.Files {
					files = append(files, fmt.Sprintf("%s@%s %d-%d", f.Path, f.Branch, f.FromVersion, f.UntilVersion))
				}
				from = page.Next
			}
			if !slices.Equal(files, wanted) {
				t.Fatalf("lost: %q, and not %q", files, wanted)
			}
		}
	}
	writeTo := func(ref string, changes ...*pb.Change) {
		command := b.request(three(), changes...)
		command.GetCommit().Transaction = ref
		b.wantCode(b.apply(command).Error, "")
	}
	begin := func(begin *pb.Begin) string {
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome.Transaction
	}
	b.commit(put("a", "x"))
	writeTo("work", put("mine", "x"), put("more", "x"))
	writeTo("work", put("sound", "y"))
	writeTo(begin(&pb.Begin{LifeMs: 60_000}), put("secret", "x"))
	writeTo(begin(&pb.Begin{Branch: "other"}), put("theirs", "x"), del("a"))
	b.report(b.packOf("a"), 0, 1, 2)
	want("a@ 1-0", "mine@work 0-0", "more@work 0-0", "theirs@other 0-0")
	b.commit(put("elsewhere", "x"))
	want()
}
