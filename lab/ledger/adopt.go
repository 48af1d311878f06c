package ledger

import (
	"encoding/binary"
	"errors"

	"github.com/tidewater-imaging/varve/lab/target"
)

// Estate is what earlier runs have left of one generator's paths in one namespace.
type Estate struct {
	// At is the version that was listed, and Preloaded that of the preload's snapshot.
	At, Preloaded uint64
	// LastSerial is the highest that any new path has.
	LastSerial uint32
	// Files has a version and a size for each path in the order of indexes, as varints. Version 0 is an absent path.
	Files []byte
}

// adopted is one path of an Estate.
type adopted struct {
	version uint64
	size    int64
}

// Divide turns a listing of the whole namespace into an Estate for each generator.
func (n *Namespace) Divide(listing *target.Listing, preloaded uint64) []Estate {
	tree := n.ledger.Tree
	files, whole := make([]adopted, tree.Slots()), Estate{At: listing.At, Preloaded: preloaded}
	for _, file := range listing.Files {
		switch key, ok := tree.Key(file.Path); {
		case !ok:
			n.Wrongf("it has %q, which no run wrote there", file.Path)
		case key.Serial == 0:
			files[tree.Index(key.Slot)] = adopted{file.Version, file.Size}
		default:
			whole.LastSerial = max(whole.LastSerial, key.Serial)
		}
	}
	estates := make([]Estate, n.ledger.config.Parts)
	for part := range estates {
		e := whole
		for index := part; index < len(files); index += len(estates) {
			e.Files = binary.AppendVarint(binary.AppendUvarint(e.Files, files[index].version), files[index].size)
		}
		estates[part] = e
	}
	return estates
}

// Adopt takes the place of the preload and Start, where earlier runs have used the namespace. It believes the
// listing, and holds every later answer against that. Nothing else may use the Ledger meanwhile.
func (n *Namespace) Adopt(e Estate) error {
	l := n.ledger
	n.adopted = make([]adopted, 0, int(l.Tree.Slots())/l.config.Parts+1)
	for rest := e.Files; len(rest) > 0; {
		version, a := binary.Uvarint(rest)
		size, b := binary.Varint(rest[max(a, 0):])
		if a <= 0 || b <= 0 {
			return errors.New("its list of files is malformed")
		}
		n.adopted, rest = append(n.adopted, adopted{version, size}), rest[a+b:]
	}
	n.preloaded, n.started, n.floor, n.head = e.Preloaded, e.At, e.At, e.At
	n.remember(e.At)
	// The earlier runs may have had other groups.
	l.publishedBelow, l.deletedBelow = int(l.Tree.Slots()), int(l.Tree.Slots())
	l.adoptedSerial = max(l.adoptedSerial, e.LastSerial)
	l.pathSerial.Store(l.adoptedSerial)
	return nil
}

// first returns a slot's state before this run's own writes.
func (n *Namespace) first(slot uint32) write {
	l := n.ledger
	if n.adopted == nil || !l.Owns(slot) {
		return n.initial(slot)
	}
	switch a := n.adopted[l.Tree.Index(slot)/l.config.Parts]; {
	case a.version == 0:
		return write{version: n.started, deleted: true}
	case a.version > n.preloaded:
		return write{version: a.version, size: a.size, commit: earlierCommit}
	default:
		w := n.initial(slot)
		w.version = a.version
		return w
	}
}
