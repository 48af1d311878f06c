package cluster

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The first byte of a key says which table the row is in.
const (
	headTable      = 'h' // one Delta without records
	nodeTable      = 'n' // node ID → Node
	namespaceTable = 's' // namespace ID → Namespace
	diskTable      = 'd' // disk ID → Disk
	keyTable       = 'k' // access key → Key
	homeTable      = 'o' // home ID → Home
	archiveTable   = 'a' // namespace ID → Namespace, whose tombstone has left the map
	retiredTable   = 'r' // name → Tombstone, for those of them whose names are retired
	callTable      = 'c' // span, name of a call → BoundCall
	freedTable     = 'u' // name → FreedName
	retriedTable   = 'f' // at level 0: name → Namespace with only `retried`, until the name is given again
)

func nodeKey(id uint32) []byte      { return binary.BigEndian.AppendUint32([]byte{nodeTable}, id) }
func namespaceKey(id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{namespaceTable}, id) }
func diskKey(id string) []byte      { return append([]byte{diskTable}, id...) }

// Machine is the root group's state machine. It keeps the whole map in memory as well as in its rows.
type Machine struct {
	state *Map
}

// FirstNode returns the record that a node gets by founding a cluster.
func FirstNode(founder *clusterpb.Node) *clusterpb.Node {
	node := founder.CloneVT()
	node.Id, node.Incarnation, node.Epoch = 1, 1, 1
	return node
}

// Seed writes the first rows of a cluster whose only member, and only replica of the root, is FirstNode's.
func Seed(batch *tables.Batch, clusterID string, first *clusterpb.Node) {
	seedAt(batch, level.Newest, clusterID, first)
}

func seedAt(batch *tables.Batch, atLevel uint32, clusterID string, first *clusterpb.Node) {
	batch.Put(diskKey(first.DiskId), &clusterpb.Disk{Node: first.Id, Incarnation: first.Incarnation})
	root := []uint64{uint64(Replica(first, FirstGeneration))}
	whole := &clusterpb.Delta{
		ClusterId: clusterID, Epoch: first.Epoch, Nodes: []*clusterpb.Node{first}, Keys: firstKeys(first.Epoch),
		Root: root, RootReplicaSet: firstReplicaSet(root, rootSize, first.Epoch), Level: atLevel,
	}
	if atLevel >= level.Three {
		whole.FinishedLevel = atLevel
	}
	write(batch, whole)
}

// Open reads the root's rows.
func Open(rows *tables.Reader) (*Machine, error) {
	whole := ReadGroups(rows)
	whole.Keys = readTable[clusterpb.Key](rows, keyTable)
	whole.Homes = readTable[clusterpb.Home](rows, homeTable)
	if err := errors.Join(rows.Err(), level.Check(whole.Level)); err != nil {
		return nil, fmt.Errorf("open the root group: %w", err)
	}
	return &Machine{state: NewMap(whole)}, nil
}

// Map is as of the last command. It is this replica's word alone.
func (m *Machine) Map() *Map { return m.state }

// ReadGroups returns what the root's rows have of the nodes and of every group.
func ReadGroups(rows *tables.Reader) *clusterpb.Delta {
	all := readHead(rows)
	all.Nodes = readTable[clusterpb.Node](rows, nodeTable)
	all.Namespaces = readTable[clusterpb.Namespace](rows, namespaceTable)
	return all
}

// ReadGroup returns what they have of one group, even in the archive.
func ReadGroup(rows *tables.Reader, group uint64) *clusterpb.Delta {
	one := readHead(rows)
	if ns := new(clusterpb.Namespace); rows.Get(namespaceKey(group), ns) || rows.Get(archiveKey(group), ns) {
		one.Namespaces = append(one.Namespaces, ns)
	}
	return one
}

func readHead(rows *tables.Reader) *clusterpb.Delta {
	head := &clusterpb.Delta{}
	if !rows.Get([]byte{headTable}, head) {
		rows.Fail(errors.New("the head row is missing"))
	}
	return head
}

func readTable[R any, P interface {
	*R
	tables.Row
}](rows *tables.Reader, table byte) []P {
	var all []P
	cursor := rows.ScanPrefix([]byte{table})
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := P(new(R))
		cursor.Read(row)
		all = append(all, row)
	}
	return all
}

// Apply runs a marshalled clusterpb.Command and returns a *clusterpb.Result. A refusal changes nothing but the level.
func (m *Machine) Apply(batch *tables.Batch, index uint64, encoded []byte) any {
	result := &clusterpb.Result{}
	command := &clusterpb.Command{}
	if err := command.UnmarshalVT(encoded); err != nil {
		result.Error = errs.New(errs.Invalid, "the root cannot read the command: %v", err)
	} else if err := level.Check(command.Level); err != nil {
		batch.Fail(fmt.Errorf("entry %d: %w", index, err))
		return result
	} else if command.Level > m.state.level {
		if m.state.level == level.Zero {
			m.leaveLevelZero(batch)
		}
		m.change(batch, &clusterpb.Delta{Level: command.Level})
	}
	switch {
	case result.Error != nil:
	case m.state.level == level.Zero && command.GetBindCall() != nil:
		result.Bound = m.bindCallAtZero(batch, index, command.GetBindCall())
	case m.state.level == level.Zero && len(command.GetCreateNamespace().GetCall()) > 0:
		result.Error = m.createOnce(batch, index, command.GetCreateNamespace())
	case command.GetBindCall() != nil:
		result.Bound = m.bindCall(batch, command.GetBindCall())
	case command.GetBeginEra() != nil:
		result.Error = m.beginEra(batch, index, command.GetBeginEra())
	default:
		result.Disk, result.Error = m.run(batch, command)
	}
	result.Epoch = m.state.epoch
	return result
}

func (m *Machine) run(batch *tables.Batch, command *clusterpb.Command) (*clusterpb.Disk, *errs.Error) {
	switch op := command.Op.(type) {
	case *clusterpb.Command_Join:
		return m.join(batch, op.Join)
	case *clusterpb.Command_UpdateNode:
		return nil, m.updateNode(batch, op.UpdateNode)
	case *clusterpb.Command_Maintain:
		return nil, m.maintain(batch, op.Maintain)
	case *clusterpb.Command_RemoveNode:
		return nil, m.removeNode(batch, op.RemoveNode)
	case *clusterpb.Command_CreateNamespace:
		return nil, m.createNamespace(batch, op.CreateNamespace)
	case *clusterpb.Command_DeleteNamespace:
		return nil, m.deleteNamespace(batch, op.DeleteNamespace)
	case *clusterpb.Command_PutKey:
		return nil, m.putKey(batch, op.PutKey, command.SeenEpoch, command.NowUnix)
	case *clusterpb.Command_ChangeReplicas:
		m.changeReplicas(batch, op.ChangeReplicas)
		return nil, nil
	case *clusterpb.Command_ChangeKeepers:
		m.changeKeepers(batch, op.ChangeKeepers.GetChanges())
		return nil, nil
	case *clusterpb.Command_ReserveEra:
		return nil, m.reserveEra(batch, op.ReserveEra)
	case *clusterpb.Command_RaiseLevel:
		return nil, m.raiseLevel(batch, op.RaiseLevel)
	case *clusterpb.Command_EndEra:
		return nil, m.endEra(batch, op.EndEra)
	case *clusterpb.Command_ChooseSurvivor:
		return nil, m.chooseSurvivor(batch, op.ChooseSurvivor)
	case *clusterpb.Command_Tick:
		m.tick(batch, op.Tick)
		return nil, nil
	}
	return nil, errs.New(errs.Invalid, "the root does not know the command")
}

// change moves to the next epoch, with the delta's records and, if it has one, its list of root replicas.
func (m *Machine) change(batch *tables.Batch, delta *clusterpb.Delta) {
	delta.ClusterId, delta.Epoch = m.state.clusterID, m.state.epoch+1
	delta.Since, delta.ArchivedEpoch = m.state.epoch, max(delta.ArchivedEpoch, m.state.archivedEpoch)
	delta.SuccessorsMarked = delta.SuccessorsMarked || m.state.successorsMarked
	delta.Level, delta.RestClock = max(delta.Level, m.state.level), cmp.Or(delta.RestClock, m.state.restClock)
	delta.Eras = cmp.Or(delta.Eras, m.state.eras)
	delta.FinishedLevel = max(delta.FinishedLevel, m.state.finishedLevel)
	delta.KeysForgottenEpoch = max(delta.KeysForgottenEpoch, m.state.keysForgottenEpoch)
	if len(delta.Root) == 0 {
		delta.Root, delta.RootReplicaSet = m.state.root, m.state.rootReplicaSet
	}
	for _, node := range delta.Nodes {
		old := m.state.Node(node.Id)
		node.Epoch, node.FateEpoch = delta.Epoch, delta.Epoch
		if old != nil && sameFate(old, node) {
			node.FateEpoch = FateEpoch(old)
		}
	}
	for _, namespace := range delta.Namespaces {
		namespace.Epoch = delta.Epoch
	}
	for _, key := range delta.Keys {
		key.Epoch = delta.Epoch
	}
	write(batch, delta)
	m.state = m.state.with(delta)
}

// sameFate reports whether two records of a node differ in nothing that a namespace needs to know.
func sameFate(a, b *clusterpb.Node) bool {
	return a.Incarnation == b.Incarnation && a.Down == b.Down && a.DeclaredDead == b.DeclaredDead && a.Draining == b.Draining &&
		a.Crashes == b.Crashes && a.StoreDead == b.StoreDead && a.Cell == b.Cell && InMaintenance(a) == InMaintenance(b)
}

func write(batch *tables.Batch, delta *clusterpb.Delta) {
	batch.Put([]byte{headTable}, &clusterpb.Delta{
		ClusterId: delta.ClusterId, Epoch: delta.Epoch, Root: delta.Root, RootReplicaSet: delta.RootReplicaSet, ArchivedEpoch: delta.ArchivedEpoch,
		SuccessorsMarked: delta.SuccessorsMarked, Level: delta.Level, FinishedLevel: delta.FinishedLevel, RestClock: delta.RestClock, Eras: delta.Eras,
		KeysForgottenEpoch: delta.KeysForgottenEpoch,
	})
	for _, node := range delta.Nodes {
		batch.Put(nodeKey(node.Id), node)
	}
	for _, namespace := range delta.Namespaces {
		batch.Put(namespaceKey(namespace.Id), namespace)
	}
	for _, home := range delta.Homes {
		batch.Put(binary.BigEndian.AppendUint32([]byte{homeTable}, home.Id), home)
	}
	for _, key := range delta.Keys {
		batch.Put(append([]byte{keyTable}, key.AccessKey...), key)
	}
}
