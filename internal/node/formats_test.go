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
	const toGoOn = ", which this build does not open; nothing was changed. To go on, "
	for age, other := range map[string]*fleetpb.Formats{
		"a newer format, 6.10":       {Data: own.Data + 1, Entries: own.Entries},
		"a newer format, 5.11":       {Data: own.Data, Entries: own.Entries + 1},
		"has been upgraded to level": {Data: own.Data, Entries: own.Entries, Level: level.Newest + 1},
		"varve mirror create":        {Data: 1, Entries: own.Entries},
		"an older format, 5.9":       {Data: own.Data, Entries: own.Entries - 1},

		"2.10" + toGoOn + "upgrade the whole cluster to build f68191e": {Data: 2, Entries: 10},
		"3.10" + toGoOn + "upgrade the whole cluster to build f68191e": {Data: 3, Entries: 10},
		"4.10" + toGoOn + "run build 120cca21 on every node":           {Data: 4, Entries: 10},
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
