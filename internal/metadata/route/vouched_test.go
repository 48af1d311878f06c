package route

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestOnlyAMajorityOfTheSameVotersThatHaveTheVersionAndAgreeIsBelieved(t *testing.T) {
	query := &pb.Query{Ref: "v7", Op: &pb.Query_LocateMany{LocateMany: &pb.LocateMany{Files: []*pb.Locate{{Path: "a"}}}}}
	both := func(edit func(*pb.Answer)) func(a, b *pb.Answer) { return func(a, b *pb.Answer) { edit(a); edit(b) } }
	for name, c := range map[string]struct {
		edit     func(leader, follower *pb.Answer)
		believed bool
	}{
		"the version lacks the file":       {func(_, _ *pb.Answer) {}, true},
		"voters in another order":          {func(_, b *pb.Answer) { slices.Reverse(b.VouchedAmong) }, true},
		"both lack the version":            {both(func(a *pb.Answer) { a.Many, a.Error = nil, errs.New(errs.NotFound, "no version") }), false},
		"both call the file damaged":       {both(func(a *pb.Answer) { a.Many[0].Error.Code = errs.Damaged }), false},
		"it is a branch":                   {both(func(a *pb.Answer) { a.Branch = true }), false},
		"two of five":                      {both(func(a *pb.Answer) { a.VouchedAmong = []uint64{1, 2, 3, 4, 5} }), false},
		"one is no voter":                  {both(func(a *pb.Answer) { a.VouchedAmong = []uint64{1, 3, 4} }), false},
		"one has a removal to apply":       {func(_, b *pb.Answer) { b.VouchedAmong = nil }, false},
		"one knows other voters":           {func(_, b *pb.Answer) { b.VouchedAmong = []uint64{1, 2, 4} }, false},
		"one has other rows":               {func(_, b *pb.Answer) { b.Many[0].At++ }, false},
		"the replicas are known to differ": {func(a, _ *pb.Answer) { a.Disputed = true }, false},
	} {
		leader := &pb.Answer{VouchedAmong: []uint64{1, 2, 3}, Origin: 1, Many: []*pb.Located{{At: 7, Error: errs.New(errs.NotFound, "no such path")}}}
		follower := leader.CloneVT()
		follower.Origin = 2
		c.edit(leader, follower)
		believed := hasVersion(leader, query) && hasVersion(follower, query) && vouchAlike([]consensus.ReplicaID{1, 2}, []*pb.Answer{leader, follower})
		if believed != c.believed {
			t.Errorf("%s: believed is %v", name, believed)
		}
	}
}
