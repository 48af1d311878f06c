package route

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestPlacesThatDoNotCoverTheRangeDoNotFit(t *testing.T) {
	pack := &blockpb.Pack{Id: &blockpb.PackId{}, Scheme: &block.Scheme{Data: 1}, Size: 10, Shards: []*blockpb.Shard{{}}}
	place := &blockpb.Place{Block: &blockpb.Block{Size: 10}, Pack: pack}
	sound := &pb.Located{File: &varvepb.File{Size: 30}, Offset: 15, Length: 15, PlacesOffset: 10, Places: []*blockpb.Place{place, place}}
	query := &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Offset: 15, Length: 100}}}
	if !FitsQuery(&pb.Answer{Located: sound}, query) {
		t.Fatal("a sound answer does not fit")
	}
	for i, spoil := range []func(*pb.Located){
		func(l *pb.Located) { l.File = nil },
		func(l *pb.Located) { l.Offset++ },
		func(l *pb.Located) { l.Length-- },
		func(l *pb.Located) { l.PlacesOffset = 0 },
		func(l *pb.Located) { l.PlacesOffset = 16 },
		func(l *pb.Located) { l.Places = nil },
		func(l *pb.Located) { l.Places = append(l.Places, place) },
		func(l *pb.Located) { l.Places[1].Block = nil },
		func(l *pb.Located) { l.Places[1].Offset = 1 },
	} {
		spoilt := sound.CloneVT()
		if spoil(spoilt); FitsQuery(&pb.Answer{Located: spoilt}, query) {
			t.Errorf("case %d fits: %v", i, spoilt)
		}
	}
}

func TestEmptyAnswersAndResultsDoNotFit(t *testing.T) {
	for _, query := range []*pb.Query{{Op: &pb.Query_Locate{}}, {Op: &pb.Query_Describe{}}, {Op: &pb.Query_Census{}}, {Op: &pb.Query_Inspect{}}} {
		if FitsQuery(&pb.Answer{}, query) {
			t.Errorf("an empty answer fits %T", query.Op)
		}
	}
	for _, command := range []*pb.Command{{Request: &varvepb.RequestId{}}, {Op: &pb.Command_Reserve{Reserve: &pb.Reserve{}}}} {
		if fitsCommand(&pb.Result{}, command) {
			t.Errorf("an empty result fits %v", command)
		}
	}
}
