package membership

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// FuzzRecords saves any identity and a map, and damages the files. Each must come back as it was or not at all, and the
// identity must survive the loss of either copy. The ledger, the stop and the greetings are records too.
func FuzzRecords(f *testing.F) {
	node := &clusterpb.Node{Id: 1, Name: "n1", Incarnation: 1, Store: true}
	identity := &membershippb.Identity{DiskId: "d", ClusterId: "c", Node: node, HasRun: true, Former: &membershippb.Identity{DiskId: "old"}}
	f.Add(fuzztest.Encode(identity), []byte{})
	for file := range byte(3) {
		f.Add(fuzztest.Encode(identity), []byte{file, 0, file, 100, 0, 3})
	}
	f.Fuzz(func(t *testing.T, encoded, damage []byte) {
		saved, whole, fs := &membershippb.Identity{}, &clusterpb.Delta{ClusterId: "c", Epoch: 4, Nodes: []*clusterpb.Node{node}}, vfs.NewMem()
		if len(encoded) > 4<<10 || saved.UnmarshalVT(encoded) != nil {
			return
		}
		if fs.MkdirAll("/node", 0o700) != nil || SaveIdentity(fs, "/node", saved) != nil || SaveRecord(fs, "/node", mapFile, whole) != nil {
			t.Fatal("cannot save the records")
		}
		sound := fuzztest.TakeImage(t, fs, "/node")
		damaged := sound.Damaged(fuzztest.NewScript(damage, 24))
		intact := func(name string) bool { return bytes.Equal(damaged["/node/"+name], sound["/node/"+name]) }
		disk := damaged.Restore(t)
		loaded, err := LoadIdentity(disk, "/node")
		if (loaded != nil || intact(identityFile) || intact(spareIdentityFile)) && !proto.Equal(loaded, saved) {
			t.Fatalf("%v came back as %v, %v", saved, loaded, err)
		}
		if m := LoadMap(disk, "/node", "c", slog.New(slog.DiscardHandler)).Map(); (m.Epoch() > 0 || intact(mapFile)) && !proto.Equal(m.Since(0), whole) {
			t.Fatalf("the map came back as %v", m.Since(0))
		}
	})
}
