package scene

import (
	"crypto/rand"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/test/harness"
)

func (s *Scene) Shards(nodes ...string) map[harness.Shard]bool {
	s.T.Helper()
	return s.Peer.Shards(s.Tiles.ID, nodes...)
}

// Stored returns the shards that come to the stores while something is done, once there are that many.
func (s *Scene) Stored(count int, do func()) (added []harness.Shard) {
	s.T.Helper()
	before := s.Shards()
	do()
	harness.Eventually(s.T, "shards to be stored", func() error {
		now := s.Shards()
		maps.DeleteFunc(now, func(shard harness.Shard, _ bool) bool { _, old := before[shard]; return old })
		added = slices.Collect(maps.Keys(now))
		return unless(len(added) >= count, "there are %d of %d", len(added), count)
	})
	return added
}

// Place commits a file, and returns its version and shards.
func (s *Scene) Place(path string, data []byte) (version uint64, shards []harness.Shard) {
	s.T.Helper()
	version = Put(s.T, s.C, "tiles/"+path, data)
	return version, s.Layout("", path)
}

func (s *Scene) Layout(ref, path string) []harness.Shard {
	s.T.Helper()
	return s.Peer.Layout(s.Tiles.ID, ref, path)
}

func (s *Scene) AwaitShards(shards []harness.Shard, what string, reached func(trashed, there bool) bool) {
	s.T.Helper()
	if len(shards) == 0 {
		s.T.Fatal("there are no shards to wait for")
	}
	var holders []string
	for _, shard := range shards {
		holders = append(holders, shard.Node)
	}
	harness.Eventually(s.T, "shards to be "+what, func() error {
		now := s.Shards(slices.Compact(slices.Sorted(slices.Values(holders)))...)
		left := slices.DeleteFunc(slices.Clone(shards), func(shard harness.Shard) bool { trashed, there := now[shard]; return reached(trashed, there) })
		return unless(len(left) == 0, "%d of %d are not, such as %v", len(left), len(shards), left[:min(3, len(left))])
	})
}

func (s *Scene) AwaitPurged(shards []harness.Shard) {
	s.T.Helper()
	s.AwaitShards(shards, "purged", func(_, there bool) bool { return !there })
}

func (s *Scene) AwaitTrashed(shards []harness.Shard) {
	s.T.Helper()
	s.AwaitShards(shards, "in the trash", func(trashed, _ bool) bool { return trashed })
}

// WantKept also looks in the trash, since a shard still reads from there.
func (s *Scene) WantKept(shards []harness.Shard) {
	s.T.Helper()
	now := s.Shards()
	for _, shard := range shards {
		if trashed, there := now[shard]; trashed || !there {
			s.T.Fatalf("shard %v is needed; on its disk: %v, in the trash: %v", shard, there, trashed)
		}
	}
}

// Collect makes garbage, and returns when that has been purged. So the collector
// has had its chance at whatever looked like garbage before. The namespace must keep one version.
func (s *Scene) Collect() {
	s.T.Helper()
	_, shards := s.Place("canary", []byte(rand.Text()))
	s.Commit(Deletion("canary"))
	s.AwaitPurged(shards)
}

func (s *Scene) Verdicts(replica string, shards []harness.Shard) ([]pb.Verdict, error) {
	var names []byte
	for _, shard := range shards {
		names = shard.Name.Append(names)
	}
	answer, err := s.Peer.Ask(replica, s.Tiles.ID, &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: names}}})
	return answer.GetVerdicts(), err
}

func (s *Scene) AwaitVerdict(replica string, shards []harness.Shard, want pb.Verdict) {
	s.T.Helper()
	harness.Eventually(s.T, replica+" to say "+want.String(), func() error {
		got, err := s.Verdicts(replica, shards)
		return unless(slices.Equal(got, slices.Repeat([]pb.Verdict{want}, len(shards))), "it says %v, %v", got, err)
	})
}

// AwaitLeaseEnded comes before an upload that is to be held, which would else share the shards' lease and keep it open.
func (s *Scene) AwaitLeaseEnded(shards []harness.Shard) {
	s.T.Helper()
	s.AwaitVerdict(s.Tiles.Leader, shards, pb.Verdict_VERDICT_KEEP)
}

// Litter leaves a shard on each running store under the lease of `like`, as a write that failed would have.
func (s *Scene) Litter(like harness.Shard) (shards []harness.Shard) {
	s.T.Helper()
	for _, node := range s.Running() {
		like.Node = node
		like.Name.Writer++
		s.Peer.Plant(like, []byte("litter"))
		shards = append(shards, like)
	}
	return shards
}

const kindEraseOrder = transport.KindUpkeep

// OrderErased says what one replica says of garbage.
func (s *Scene) OrderErased(shards []harness.Shard) {
	s.T.Helper()
	for _, shard := range shards {
		order := &upkeeppb.EraseOrder{Format: 1, Names: shard.Name.Append(nil)}
		_, err := s.Peer.Net.Call(s.T.Context(), s.Peer.To(shard.Node), transport.Calls, kindEraseOrder, order)
		must(s.T, err)
	}
}
