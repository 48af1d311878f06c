package blocks

import (
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Stores is what the log has been told of nodes. The gate goes by this and never by the map, so that
// a pack and the loss of one of its nodes have one order (rule 3).
type Stores struct {
	ByNode map[uint32]*pb.Store
	states storeStates
	protection.Spread
	// anyReplaced is set once some node has come back without its disk.
	anyReplaced bool
	down        int
	// CrashIndex is the newest of the stores that are up.
	CrashIndex uint64
}

func newStores(told []*pb.Store) Stores {
	s := Stores{ByNode: map[uint32]*pb.Store{}}
	for _, store := range told {
		s.ByNode[store.Node] = store
	}
	s.count()
	return s
}

// LoadStores resumes from the rows.
func LoadStores(rows *tables.Reader) Stores {
	var told []*pb.Store
	cursor := rows.ScanPrefix(schema.TableKey(schema.Stores))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		told = append(told, &pb.Store{})
		cursor.Read(told[len(told)-1])
	}
	return newStores(told)
}

// count brings all else up to date with ByNode.
func (s *Stores) count() {
	type machine struct {
		zone, name string
		node       uint32
	}
	*s = Stores{ByNode: s.ByNode, states: statesOf(s.ByNode), Spread: protection.Spread{ByZone: map[string]int{}}}
	machines := map[machine]bool{}
	for _, store := range s.ByNode {
		s.anyReplaced = s.anyReplaced || store.Incarnation > 1
		if store.Down {
			s.down++
		} else {
			s.CrashIndex = max(s.CrashIndex, store.CrashIndex)
		}
		m := machine{zone: store.Zone, name: store.Machine}
		if m.name == "" {
			m.node = store.Node
		}
		if !store.Absent {
			machines[m] = machines[m] || staying(store)
		}
	}
	s.Machines = len(machines)
	for m, stays := range machines {
		if stays {
			s.ByZone[m.zone]++
		}
	}
}

func staying(store *pb.Store) bool { return !store.Absent && !store.DeclaredDead && !store.Draining }

func (s *Stores) stayingBeside(newcomer *pb.Store) (count uint64) {
	for _, store := range s.ByNode {
		if store.Node != newcomer.Node && store.Cell == newcomer.Cell && staying(store) {
			count++
		}
	}
	return count
}

func sameMachine(a, b *pb.Store) bool {
	return a.Node == b.Node || a.Machine != "" && a.Machine == b.Machine
}

// TellStores takes news of nodes from the map. What is older than the rows is passed over.
func (s *Step) TellStores(tell *pb.TellStores) *pb.Result {
	for _, store := range tell.GetStores() {
		if old := s.stores.ByNode[store.Node]; (old == nil || old.Epoch < store.Epoch) && mayFollow(old, store) {
			s.learn(old, store)
		}
	}
	s.stores.count()
	if tell.GetSince() <= s.Header.NodesEpoch {
		s.Header.NodesEpoch = max(s.Header.NodesEpoch, tell.GetEpoch())
	}
	return &pb.Result{}
}

// mayFollow reports whether a map could hold this news. Incarnations count up from 1, and each keeps its roles.
func mayFollow(old, store *pb.Store) bool {
	return store.Incarnation > old.GetIncarnation() || old != nil && store.Incarnation == old.Incarnation && store.Absent == old.Absent
}

// learn takes news of a node, and notes what it may call for. Being noted here is what queues repair.
func (s *Step) learn(old, store *pb.Store) {
	h := s.Header
	if old.GetIncarnation() != store.Incarnation {
		// A new disk inherits nothing.
		store.JoinedIndex, store.CrashIndex, store.JoinedAmong = s.Index, 0, 0
		if h.PackBytes > 0 {
			store.JoinedAmong = 1 + s.stores.stayingBeside(store)
		}
	} else {
		store.JoinedIndex, store.CrashIndex, store.JoinedAmong = old.JoinedIndex, old.CrashIndex, old.JoinedAmong
	}
	crashed := store.Crashes > 0 && (store.JoinedIndex == s.Index || store.Crashes > old.Crashes)
	if crashed && !store.Absent && (old.GetLayouts() > 0 || len(s.leases.Open) > 0) {
		store.CrashIndex = s.Index
	}
	store.Layouts, store.Used = old.GetLayouts(), old.GetUsed()
	moved := store.JoinedIndex == s.Index || store.Down != old.Down || store.DeclaredDead != old.DeclaredDead || store.Draining != old.Draining ||
		store.Down && store.Maintenance != old.Maintenance
	if moved && troubles(h, old, store) {
		h.TroubleIndex = s.Index
	}
	if moved && store.Layouts > 0 && (store.Down || store.Incarnation > 1) {
		s.RecheckStagedCommit()
	}
	s.putStore(store)
}

// troubles reports whether news of a node can change what packs need, or what can be done for them. A store that enters
// service may be owed shards, or leave a zone crowded. One that comes back may be the place that repair was waiting for.
func troubles(h *pb.Header, old, store *pb.Store) bool {
	enters := staying(store) && (old.GetIncarnation() != store.Incarnation || !staying(old))
	awaited := staying(store) && !store.Down && (h.TroubleIndex > h.MendedIndex || h.FaultyPacks > 0)
	return old.GetLayouts() > 0 || h.PackBytes > 0 && (enters || awaited)
}

// Concerns reports whether an idle namespace must be woken for some news of nodes. Other news can wait for its next entry:
// the gate needs it only when a pack enters, and a pack that enters on old news makes its nodes a concern (rule 3).
// A drain concerns all, since it is over only when no gate can let a shard in.
func Concerns(rows *tables.Reader, news []*pb.Store) bool {
	h := schema.ReadHeader(rows)
	return slices.ContainsFunc(news, func(store *pb.Store) bool {
		if store.Draining || h.PackBytes == 0 {
			return store.Draining
		}
		old := &pb.Store{}
		rows.Get(schema.NumberKey(schema.Stores, uint64(store.Node)), old)
		return troubles(h, old, store)
	})
}

func (s *Step) putStore(store *pb.Store) {
	s.stores.ByNode[store.Node] = store
	s.Batch.Put(schema.NumberKey(schema.Stores, uint64(store.Node)), store)
}

// gone reports whether a shard's disk is known never to come back.
func (s *Stores) gone(shard *blockpb.Shard) bool {
	return s.states.of(shard.Node).incarnation > shard.Incarnation
}

// lost reports whether a shard is gone or faulty.
func (s *Stores) lost(shard *blockpb.Shard) bool { return shard.Faulty || s.gone(shard) }

// missing reports whether a shard is lost, or on a node that is down.
func (s *Stores) missing(shard *blockpb.Shard) bool {
	return s.lost(shard) || s.states.of(shard.Node).down
}

// Whole reports whether no shard of a pack is missing.
func (s *Stores) Whole(pack *blockpb.Pack) bool {
	return !slices.ContainsFunc(pack.GetShards(), s.missing)
}

// BeyondParity reports whether the pack has more such shards than it can do without.
func BeyondParity(pack *blockpb.Pack, such func(*blockpb.Shard) bool) bool {
	return countShards(pack, such) > pack.GetScheme().GetParity()
}

func countShards(pack *blockpb.Pack, such func(*blockpb.Shard) bool) (count uint32) {
	for _, shard := range pack.GetShards() {
		if such(shard) {
			count++
		}
	}
	return count
}

// DoubtStores has the rows checked against every store, as after its crash: they may name shards that the lost log has had erased.
func (s *Step) DoubtStores() {
	for _, node := range slices.Sorted(maps.Keys(s.stores.ByNode)) {
		if store := s.stores.ByNode[node]; store.Layouts > 0 && !store.Absent {
			store.CrashIndex = s.Index
			s.putStore(store)
		}
	}
	s.stores.count()
	s.RecheckStagedCommit()
}
