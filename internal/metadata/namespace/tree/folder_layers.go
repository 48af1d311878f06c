package tree

import (
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A mirror may be given a folder's snapshot whose version it never had, or has let expire. Its dead files then say nothing true of that
// moment. So the folder's files are staged in a transaction, whose intents stay on as the pin's own layer, over nothing (journal 444).
// They hold their blocks as any intents do, and a cleanup lets them go after the last unpinning. Expiry need not know of such a pin.

// layerTree has only the intents of a lease, each with the version that made it.
func layerTree(rows *tables.Reader, h *pb.Header, pin *pb.FolderPin, lease uint64) Tree {
	return Tree{Rows: rows, Header: h, Version: pin.Version, Folder: pin.Folder, Layers: []Layer{{Lease: lease, Birth: pin.Version}}, OnlyLayers: true}
}

// LayerOf is 0 unless a folder is pinned, and has its files in a layer.
func LayerOf(rows *tables.Reader, pin *pb.FolderPin) (lease uint64) {
	row := &pb.Pin{}
	rows.Get(folderPinKey(pin), row)
	return row.Layer
}

// FolderLayers returns the version that each layer shows, by its lease.
func FolderLayers(rows *tables.Reader) map[uint64]uint64 {
	versions, cursor := map[uint64]uint64{}, rows.ScanPrefix(schema.TableKey(schema.FolderPins))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Pin{}
		cursor.Read(row)
		if row.Layer != 0 {
			versions[row.Layer] = schema.NumberOf(cursor.Key())
		}
	}
	return versions
}

// AdoptLayer gives a lease's intents to a folder that is about to be pinned. It reports false if that is pinned already, and so needs none.
func (s *Step) AdoptLayer(pin *pb.FolderPin, lease uint64) (adopted bool) {
	if schema.Marked(s.Rows, folderPinKey(pin)) {
		return false
	}
	s.Batch.Put(folderPinKey(pin), &pb.Pin{Layer: lease})
	return true
}
