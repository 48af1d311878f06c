package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func TestADirectoryOfAnotherFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	s := newSite(t)
	p := s.foundAlone()[0]
	must(t, p.stop())
	own := &fleetpb.Formats{}
	must(t, membership.LoadRecord(p.FS, p.Dir, "formats", own))
	for age, other := range map[string]*fleetpb.Formats{
		"a newer format":         {Data: own.Data + 1, Entries: own.Entries},
		"data of a newer format": {Data: own.Data, Entries: own.Entries + 1},
		"2.10; nothing was changed. Upgrade the whole cluster to build f68191e first": {Data: 2, Entries: 10},
		"3.10; nothing was changed. Upgrade the whole cluster to build f68191e first": {Data: 3, Entries: 10},

		"has been upgraded to level": {Data: own.Data, Entries: own.Entries, Level: level.Newest + 1},
		"an older format":            {Data: 1, Entries: own.Entries},
		"data of an older format":    {Data: own.Data, Entries: own.Entries - 1},
	} {
		must(t, membership.SaveRecord(p.FS, p.Dir, "formats", other))
		before := p.FS.(*vfs.MemFS).String()
		if s.expectEnd(s.start(p.Config), age); p.FS.(*vfs.MemFS).String() != before {
			t.Errorf("the refusal of %s changed the directory", age)
		}
	}

	t.Log("A record that has rotted costs nothing.")
	file, err := p.FS.Create("/node/formats", vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, file.Close())
	s.awaitSettled([]*process{s.start(p.Config)})
	must(t, membership.LoadRecord(p.FS, p.Dir, "formats", &fleetpb.Formats{}))
}
