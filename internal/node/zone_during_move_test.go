package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// atPromotion runs a function once, before the leader of tiles can take its next step.
type atPromotion struct{ do atomic.Pointer[func()] }

func (a *atPromotion) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "group=tiles action=promote") {
		if do := a.do.Swap(nil); do != nil {
			(*do)()
		}
	}
	return len(line), nil
}

func TestANamespaceOutlastsAZoneThatIsLostJustAsASuccessorGetsItsVote(t *testing.T) {
	s, promotion := newSite(t), new(atPromotion)
	s.overhear, s.replaceAfter = promotion, time.Hour
	nodes := s.found("abcabc")
	ns, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	drained := nodes[slices.IndexFunc(nodes, func(p *process) bool { return p.Name == ns.Replicas[2] })]
	rest := slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.Zone == drained.Zone })
	var lost atomic.Bool
	promotion.do.Store(new(func() {
		s.partition(func(from, to string) bool {
			return slices.ContainsFunc(without(nodes, rest...), func(p *process) bool { return p.Advertise == from || p.Advertise == to })
		})
		lost.Store(true)
	}))
	c := s.client(rest[0])
	s.await("the drain begins", func() bool { return lost.Load() || c.DrainNode(t.Context(), drained.Name) == nil })
	s.await("the zone is lost", lost.Load)
	commits := func() bool {
		_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("after", client.Bytes(nil))}, client.PublishOptions{})
		return err == nil
	}
	s.await("the two other zones commit", commits)
	s.await("they end the move", func() bool {
		m := s.mapAt(rest[0])
		return m != nil && len(m.Namespaces()[0].ReplicaSet.Replicas) == 3
	})
	s.await("they commit after it", commits)
}
