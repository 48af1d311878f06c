package node_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// restartOnMap gives a stopped node that saved map, or none for nil, and no address to join.
func (s salvaging) restartOnMap(p *process, m *cluster.Map) *process {
	if must(s.t, p.FS.RemoveAll("/node/map")); m != nil {
		must(s.t, membership.SaveRecord(p.FS, p.Dir, "map", m.Since(0)))
	}
	config := p.Config
	config.Join = nil
	return s.start(config)
}

// Only the root's rows then say where its voters are, and no replica gives those to a map by itself.
func TestARootGoesOnThoughEveryNodeHasLostItsSavedMap(t *testing.T) {
	for _, zones := range []string{"abc", "abcd", "abcabc"} {
		t.Run(fmt.Sprint(len(zones), " nodes"), func(t *testing.T) {
			s := newSalvaging(t, zones, 3)
			s.lose(s.nodes...)
			for i, p := range s.nodes {
				s.nodes[i] = s.restartOnMap(p, nil)
			}
			s.awaitSettled(s.nodes)
			s.expectFile(s.client(s.nodes[0]))
		})
	}
}

func TestTheRootIsRecoveredFromTheRowsOfASurvivorWhoseSavedMapIsOldOrLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			s := newSalvaging(t, "abc", 3)
			old := s.mapAt(s.nodes[0])
			if lost {
				old = nil
			}
			_, err := s.client(s.nodes[0]).CreateNamespace(t.Context(), "later", copiesOn(3))
			must(t, err)
			s.lose(s.nodes...)
			c := s.client(s.restartOnMap(s.nodes[0], old))
			recovered, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
			if must(t, err); recovered.Namespaces != 2 {
				t.Errorf("the report is %+v", recovered)
			}
		})
	}
}
