package namespace

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestPagesThatAreOverdueEndEarlyAndStillGetThroughEverything(t *testing.T) {
	b, paths := newRig(t), []string{"a", "b", "c", "d"}
	for _, path := range paths {
		b.commit(put(path, path))
	}
	list, diff, objects := &pb.List{}, &pb.Diff{FromRef: "v0"}, &pb.ListObjects{Limit: 100}
	log := &pb.Log{}
	for name, kind := range map[string]struct {
		query *pb.Query
		// turn notes what a page has, and prepares for the next if there is one.
		turn func(a *pb.Answer, note func(string)) bool
	}{
		"list": {&pb.Query{Op: &pb.Query_List{List: list}}, func(a *pb.Answer, note func(string)) bool {
			for _, file := range a.Listing.Files {
				note(file.Path)
			}
			list.From = a.Listing.Next
			return len(list.From) > 0
		}},
		"diff": {&pb.Query{Op: &pb.Query_Diff{Diff: diff}}, func(a *pb.Answer, note func(string)) bool {
			for _, difference := range a.Diff.Differences {
				note(difference.Path)
			}
			diff.From = a.Diff.Next
			return len(diff.From) > 0
		}},
		"log": {&pb.Query{Op: &pb.Query_Log{Log: log}}, func(a *pb.Answer, note func(string)) bool {
			for _, entry := range a.Log.Entries {
				note(paths[entry.Version-1])
			}
			log.From = a.Log.Next
			return log.From > 0
		}},
		"objects": {&pb.Query{Op: &pb.Query_ListObjects{ListObjects: objects}}, func(a *pb.Answer, note func(string)) bool {
			note(a.Objects.After)
			objects.After = a.Objects.After
			return a.Objects.More
		}},
	} {
		var got []string
		pages := 0
		for more := true; more && pages < 20; pages++ {
			rows := b.db.View(b.group)
			rows.SetDue(time.Now().Add(-time.Second))
			answer := Answer(rows, kind.query, b.nowMs)
			b.must(rows.Err())
			rows.Close()
			more = kind.turn(answer, func(path string) { got = append(got, path) })
		}
		if slices.Sort(got); !slices.Equal(got, paths) || pages < len(paths) || pages > len(paths)+1 {
			t.Errorf("%s: %d pages had %v", name, pages, got)
		}
	}
}

func (b *rig) askOverdue(query *pb.Query) *pb.Answer {
	rows := b.db.View(b.group)
	defer rows.Close()
	rows.SetDue(time.Now().Add(-time.Second))
	answer := Answer(rows, query, b.nowMs)
	b.must(rows.Err())
	return answer
}

func TestOverduePagesOfPlacesAndPacksEndEarlyAndLeaveNothingOut(t *testing.T) {
	b := newRig(t)
	for _, content := range []string{"a", "b", "c"} {
		b.commit(put(content, content))
	}
	b.commit(put("all", "w", "x", "y", "z"))
	node := three()[0]
	locate, held, inventory, inspect := &pb.Locate{Path: "all", Length: 4}, &pb.ListHeld{Node: node}, &pb.TakeInventory{All: true}, &pb.Inspect{Limit: 100, MostRank: blocks.RankShare}
	for name, turn := range map[string]func() (entries int, more bool){
		"places": func() (int, bool) {
			places := len(b.askOverdue(&pb.Query{Op: &pb.Query_Locate{Locate: locate}}).Located.Places)
			locate.Offset += uint64(places)
			return places, locate.Offset < 4
		},
		"held": func() (int, bool) {
			page := b.askOverdue(&pb.Query{Op: &pb.Query_ListHeld{ListHeld: held}}).Held
			held.From = page.Next
			return len(page.Packs), len(page.Next) > 0
		},
		"inventory": func() (int, bool) {
			page := b.askOverdue(&pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: inventory}}).Inventories
			inventory.From = page.Next
			return len(page.Stores[0].Names) / block.ShardNameBytes, len(page.Next) > 0
		},
		"needs": func() (int, bool) {
			b.tell(three()[2], 2, false)
			page := b.askOverdue(&pb.Query{Op: &pb.Query_Inspect{Inspect: inspect}}).Inspection
			inspect.From = page.Next
			return len(page.Needs), len(page.Next) > 0
		},
	} {
		var pages []int
		for more := true; more && len(pages) < 20; {
			var entries int
			entries, more = turn()
			pages = append(pages, entries)
		}
		if !slices.Equal(pages, []int{1, 1, 1, 1}) {
			t.Errorf("%s: the pages had %v", name, pages)
		}
	}
}
