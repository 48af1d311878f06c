package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAReadIsWithdrawnByTheEntriesThatSaySoBeforehand(t *testing.T) {
	t.Parallel()
	remove := func(name string) *pb.Command {
		return &pb.Command{Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: name}}}
	}
	list := func(ref string) *pb.Query { return &pb.Query{Ref: ref, Op: &pb.Query_List{List: &pb.List{}}} }
	for _, query := range []*pb.Query{list("draft"), list("draft~1"), {Ref: "v1", Op: &pb.Query_Diff{Diff: &pb.Diff{FromRef: "draft"}}}} {
		b := newRig(t)
		b.commit(put("a"))
		b.snapshot("draft", "")
		b.snapshot("other", "")
		for i, command := range []*pb.Command{remove("other"), remove("draft")} {
			command.Request = b.newID()
			may := MayWithdraw(b.stamp(command), query)
			if b.wantCode(b.apply(command).Error, ""); may != (i == 1) || b.ask(query).Withdrawn != may {
				t.Errorf("%v: it was said that %v may withdraw it: %v, and the answer is %v", query, command, may, b.ask(query))
			}
		}
		if b.ask(list("unheard-of")).Withdrawn || b.ask(list("v9")).Withdrawn {
			t.Error("what a replica has not got yet counts as withdrawn")
		}
		seal := &pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}
		if b.apply(seal); !MayWithdraw(b.stamp(seal), list("v1")) || !b.ask(list("v1")).Withdrawn {
			t.Error("a seal withdraws nothing")
		}
	}
}
