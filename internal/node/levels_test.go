package node_test

import (
	"bytes"
	"maps"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// recordLevel makes a stopped node's directory say that it needs a level, as the first step of a finish does.
func recordLevel(t *testing.T, p *process, recorded uint32) {
	identity := membership.PeekIdentity(p.FS, p.Dir)
	identity.Level = recorded
	must(t, membership.SaveIdentity(p.FS, p.Dir, identity))
	must(t, membership.SaveRecord(p.FS, p.Dir, "formats", &fleetpb.Formats{Data: 5, Entries: 10, Level: recorded}))
}

// saveMapOfLevel1 gives a stopped node a map from before the root rose.
func saveMapOfLevel1(t *testing.T, p *process) {
	saved := &clusterpb.Delta{}
	must(t, membership.LoadRecord(p.FS, p.Dir, "map", saved))
	saved.Level = level.One
	must(t, membership.SaveRecord(p.FS, p.Dir, "map", saved))
}

func (s *site) expectRefusalUnchanged(t *testing.T, p *process, words string) {
	t.Helper()
	before := fuzztest.TakeImage(t, p.FS, p.Dir)
	s.expectEnd(s.start(p.Config), words)
	if !maps.EqualFunc(before, fuzztest.TakeImage(t, p.FS, p.Dir), bytes.Equal) {
		t.Errorf("the refusal %q has changed the directory", words)
	}
}

func TestADirectoryBelowLevel2IsRefusedAndLeftAsItIs(t *testing.T) {
	s := newSite(t)
	p := s.foundAlone()[0]
	must(t, p.stop())
	saveMapOfLevel1(t, p)
	recordLevel(t, p, level.Two)
	s.expectRefusalUnchanged(t, p, "finish to level 2 was interrupted")

	recordLevel(t, p, 0)
	for _, lost := range []string{"", "formats", "identity", "map"} {
		if lost != "" {
			must(t, p.FS.Remove(p.FS.PathJoin(p.Dir, lost)))
		}
		s.expectRefusalUnchanged(t, p, "below level 2")
	}
}

func TestANodeThatMissedTheEndOfTheFinishToLevel2HearsOfItFromAnother(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcd")
	_, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	must(t, nodes[2].stop())
	saveMapOfLevel1(t, nodes[2])
	recordLevel(t, nodes[2], level.Two)
	_, err = s.client(nodes[0]).CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)

	nodes[2] = s.start(nodes[2].Config)
	s.awaitSettled(nodes)
	must(t, s.change(s.client(nodes[2]), client.Put("kept", client.Bytes([]byte("bytes")))))
	s.await("it has the cluster's level", func() bool { return s.mapAt(nodes[2]).Level() == level.Newest })
}
