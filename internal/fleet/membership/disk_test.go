package membership

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

func TestASavedIdentityOutlivesALossOfPower(t *testing.T) {
	files := vfs.NewCrashableMem()
	if identity, err := LoadIdentity(files, "/"); identity != nil || err != nil {
		t.Fatalf("an empty disk has the identity %v, %v", identity, err)
	}
	for _, saved := range []*membershippb.Identity{NewIdentity(), NewIdentity()} {
		if err := SaveIdentity(files, "/", saved); err != nil {
			t.Fatal(err)
		}
		if loaded, err := LoadIdentity(files.CrashClone(vfs.CrashCloneCfg{}), "/"); loaded.GetDiskId() != saved.DiskId {
			t.Fatalf("got %v, %v, want %v", loaded, err, saved)
		}
	}
}

func TestAnyFlippedOrMissingByteOfARecordIsNoticed(t *testing.T) {
	var whole bytes.Buffer
	if err := writeRecord(&whole, fileFormat, NewIdentity()); err != nil {
		t.Fatal(err)
	}
	for i := range whole.Len() {
		flipped := bytes.Clone(whole.Bytes())
		flipped[i] ^= 1
		for _, record := range [][]byte{flipped, whole.Bytes()[:i]} {
			if readRecord(bytes.NewReader(record), fileFormat, &membershippb.Identity{}) == nil {
				t.Fatalf("damage at byte %d was not noticed", i)
			}
		}
	}
}

func TestASavedMapIsUsedOnlyByItsOwnCluster(t *testing.T) {
	files, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	if err := SaveRecord(files, "/", mapFile, &clusterpb.Delta{ClusterId: "ours", Epoch: 7}); err != nil {
		t.Fatal(err)
	}
	if own, other := LoadMap(files, "/", "ours", log).Map(), LoadMap(files, "/", "theirs", log).Map(); own.Epoch() != 7 || other.Epoch() != 0 {
		t.Fatalf("the epochs are %d and %d", own.Epoch(), other.Epoch())
	}
}

func TestFreeSpaceIsReportedAtOnceOnlyWhenAStoreFillsOrEmpties(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		reported, free uint64
		rested, want   bool
	}{
		{100 * gib, 95 * gib, true, false},
		{100 * gib, 80 * gib, true, true},
		{100 * gib, 80 * gib, false, false},
		{gib, fullBytes - 1, false, true},
		{0, fullBytes + 1, true, false},
		{0, roomyBytes, false, true},
	} {
		if worthReporting(c.reported, c.free, c.rested) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestAMoveOverrulesTheMapOnlyUntilTheMapChangesTheAddress(t *testing.T) {
	maps := cluster.NewCache()
	maps.Merge(&clusterpb.Delta{Epoch: 1, Nodes: members(1, "a")})
	addresses := NewAddresses(maps)
	expect := func(want string) {
		t.Helper()
		if got, _ := addresses.Lookup(1); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	addresses.note(&membershippb.Whereabouts{Node: 1, Incarnation: 2, Address: "other-disk:1"}, false)
	expect("n1:1")
	addresses.note(&membershippb.Whereabouts{Node: 1, Incarnation: 1, Address: "moved:1"}, false)
	addresses.note(&membershippb.Whereabouts{Node: 1, Incarnation: 1, Address: "rumour:1"}, true)
	expect("moved:1")
	maps.Merge(&clusterpb.Delta{Epoch: 2, Nodes: []*clusterpb.Node{{Id: 1, Incarnation: 1, Address: "again:1"}}})
	expect("again:1")
}

func TestAMoveIsForgottenIfTheNodeLeftAndReturnedBetweenTwoLooks(t *testing.T) {
	maps := cluster.NewCache()
	record := func(epoch uint64, address string) {
		maps.Merge(&clusterpb.Delta{Epoch: epoch, Nodes: []*clusterpb.Node{{Id: 1, Incarnation: 1, Address: address, Epoch: epoch}}})
	}
	record(1, "a:1")
	addresses := NewAddresses(maps)
	addresses.note(&membershippb.Whereabouts{Node: 1, Incarnation: 1, Address: "b:1"}, false)
	record(2, "b:1")
	record(3, "a:1")
	if got, _ := addresses.Lookup(1); got != "a:1" {
		t.Fatalf("the node is dialled at %s", got)
	}
}
