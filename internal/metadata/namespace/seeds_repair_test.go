package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (s *sim) packRow(id *blockpb.PackId) *blockpb.Pack {
	row := &pb.Pack{}
	s.batch.Get(schema.PackKey(id), row)
	return row.Pack
}

func (s *sim) inspection(q *pb.Inspect) *pb.Inspection {
	r := s.read()
	defer r.rows.Close()
	return r.ask(&pb.Query{Op: &pb.Query_Inspect{Inspect: q}}, "").Inspection
}

// repairing does what a planner and its workers do with one inspection. It is nil if all that is left must wait.
func (s *sim) repairing(faulty bool) *pb.Command {
	found, repair := s.inspection(&pb.Inspect{Faulty: faulty, MostRank: blocks.RankShare, Limit: oneOf[uint32](s, 1, 3, 100)}), &pb.Repair{}
	if !faulty && len(found.Needs) == 0 && found.Waiting == 0 {
		return &pb.Command{Op: &pb.Command_Mended{Mended: &pb.Mended{TroubleIndex: found.TroubleIndex}}}
	}
	for _, need := range found.Needs {
		if replacement := s.rebuild(need); len(replacement.New) > 0 {
			repair.Replacements = append(repair.Replacements, replacement)
		}
	}
	if len(repair.Replacements) == 0 {
		return nil
	}
	return &pb.Command{Op: &pb.Command_Repair{Repair: repair}}
}

// rebuild now and then picks a node that the gate must refuse.
func (s *sim) rebuild(need *pb.Need) *pb.Replacement {
	replacement, id, taken := &pb.Replacement{Pack: need.Pack.Id}, s.newPackID(), map[uint32]bool{}
	for i, shard := range need.Pack.Shards {
		taken[shard.Node] = taken[shard.Node] || !slices.Contains(need.Shards, uint32(i)) || s.nodes[shard.Node].Down
	}
	for _, i := range s.Perm(simNodes) {
		node := s.nodes[i+1]
		if len(replacement.New) == len(need.Shards) || (node.Down || taken[node.Node] || need.To != 0 && need.To != node.Node) && !s.oneIn(30) {
			continue
		}
		shard := &blockpb.Shard{Node: node.Node, Incarnation: node.Incarnation, Send: uint32(len(replacement.New)), Replacement: id}
		replacement.Old, replacement.New = append(replacement.Old, need.Pack.Shards[need.Shards[len(replacement.New)]]), append(replacement.New, shard)
		name := block.NameOf(s.group, need.Pack, shard)
		s.disks.shards[name], s.disks.written = need.Pack, append(s.disks.written, name)
	}
	return replacement
}

func (s *sim) repairSome() {
	if command := s.repairing(s.oneIn(4)); command != nil && s.oneIn(3) {
		s.inFlight = append(s.inFlight, command)
	} else if command != nil {
		s.send(command)
	}
	s.checkQueued()
}

// reportSome tells of a shard that was once written. The model has no lost files, so only a pack's first shard is ever
// faulty, and none is once a disk has been wiped.
func (s *sim) reportSome() {
	if len(s.disks.written) == 0 || slices.ContainsFunc(s.nodes[1:], func(node *pb.Store) bool { return node.Incarnation > 1 }) {
		return
	}
	name := oneOf(s, s.disks.written...)
	if written := s.disks.shards[name]; written != nil && blocks.PlaceOf(s.packRow(written.Id), name) == 0 {
		s.reported = true
		s.send(&pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: name.Append(nil)}}})
		s.reachIf(s.machine.header.FaultyPacks > 0, "shard faulty")
	}
}

func (s *sim) recodeSome() {
	if swap := s.rewriting(&pb.Survey{Recodable: &pb.Recodable{BeforeMs: s.nowMs + 2}, MostBytes: oneOf[uint64](s, 1, 1<<20)}, false); swap != nil {
		s.send(swap)
		s.reached["re-coded"] = true
	}
}

// judgeRepair wants each replacement made if and only if the pack still has the old shards and the new ones are sound.
func (s *sim) judgeRepair(command *pb.Command) *pb.Result {
	var want []*blockpb.Pack
	var made []bool
	for _, replacement := range command.GetRepair().Replacements {
		before := s.packRow(replacement.Pack)
		after, ok := before.CloneVT(), before != nil && s.gatewayLeases[replacement.New[0].Replacement.Lease] && s.isWhole(&blockpb.Pack{Shards: replacement.New})
		for i, old := range replacement.Old {
			at := slices.IndexFunc(before.GetShards(), func(has *blockpb.Shard) bool { return has.Send == old.Send && alike(has.Replacement, old.Replacement) })
			if ok = ok && at >= 0; ok {
				after.Shards[at] = replacement.New[i]
			}
		}
		disks := map[[2]uint32]bool{}
		for _, shard := range after.GetShards() {
			disks[[2]uint32{shard.Node, shard.Incarnation}] = true
		}
		if ok = ok && len(disks) == len(after.Shards); !ok {
			after = before
		}
		want, made = append(want, after), append(made, ok)
	}
	awaited := slices.Clone(s.machine.header.StagedCommit.GetMend())
	result := wantEnding(s.apply(command), ending{})
	for i, replacement := range command.GetRepair().Replacements {
		if got := s.packRow(replacement.Pack); (result.RefusedReplacements[i] == "") != made[i] || !alike(got, want[i]) && (got != nil || !s.mayCollect) {
			breakf("after replacement %d (%q) the pack is %v, want %v", i, result.RefusedReplacements[i], got, want[i])
		}
		s.reachIf(made[i], "replacement made")
		s.reachIf(!made[i], "replacement refused")
		if made[i] {
			s.renewTimeout(awaited, replacement.Pack)
		}
	}
	return result
}

// renewTimeout follows work on packs, which is progress for a commit that waited for one of them.
func (s *sim) renewTimeout(awaited []*blockpb.PackId, worked ...*blockpb.PackId) {
	progress := slices.ContainsFunc(awaited, func(id *blockpb.PackId) bool {
		return slices.ContainsFunc(worked, func(other *blockpb.PackId) bool { return alike(id, other) })
	})
	for _, t := range s.open {
		if progress && t.lease == s.machine.header.StagedCommit.GetLease() {
			s.reachIf(s.nowMs > t.hopedMs, "patience renewed")
			t.hopedMs = s.nowMs
		}
	}
}

// checkQueued wants a planner that goes by Progress and Inspect to come upon every pack that is short of a shard.
func (s *sim) checkQueued() {
	short, p := uint64(0), s.machine.Progress()
	s.endBatch()
	s.eachRow(schema.Packs, func(cursor *tables.Cursor) {
		row := &pb.Pack{}
		if cursor.Read(row); !s.isWhole(row.Pack) {
			short++
		}
	})
	if p.TroubleIndex > p.MendedIndex || p.FaultyPacks > 0 {
		found := s.inspection(&pb.Inspect{Faulty: p.TroubleIndex == p.MendedIndex})
		short -= found.Waiting + found.Counts[0] + found.Counts[1]
	}
	if short != 0 {
		breakf("%d packs are short of a shard, and not queued", int64(short))
	}
}

// mendAll has every node return. Repair must then come to an end, with all packs whole.
func (s *sim) mendAll() {
	for _, node := range s.nodes[1:] {
		if node.Down {
			s.deliver(s.news(node.Node, node.Incarnation, false))
		}
	}
	for round, p := 0, s.machine.Progress(); p.TroubleIndex > p.MendedIndex || p.FaultyPacks > 0; round, p = round+1, s.machine.Progress() {
		if round == maxRounds {
			breakf("repair never ends: %v", s.machine.header)
		}
		if command := s.repairing(false); command != nil {
			s.deliver(command)
		}
	}
	s.checkQueued()
}
