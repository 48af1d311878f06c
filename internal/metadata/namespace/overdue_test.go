package namespace

import (
	"slices"
	"testing"
	"time"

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
