package membership

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// checkNotOutgrown keeps an image of the root's only voter from taking in nodes, and so becoming a second cluster beside the one that it
// has grown into. The addresses to join lie outside the image, and each must show a disk that would know of that cluster:
// a member's, or one that has been waiting since the founding. A new disk knows of nothing.
func (m *Member) checkNotOutgrown(ctx context.Context) error {
	if m.MayBeOutgrown == nil || !m.MayBeOutgrown() {
		return nil
	}
	refuse := func(why string) error {
		return errs.New(errs.Unavailable, "node %s has restarted as the root's only voter, and admits no node while %s, "+
			"since its disk may be from before the cluster grew. With --single-voter it does", m.Identity.Node.GetName(), why)
	}
	members, others := m.Maps.Map().Members(), 0
	for i, standing := range m.greeter.GreetAll(ctx, m.Join, &membershippb.Greeting{}) {
		known := func(node *clusterpb.Node) bool { return node.DiskId == standing.DiskId }
		switch {
		case m.Join[i] == m.Address || standing.GetDiskId() == m.Identity.DiskId:
			continue
		case standing == nil:
			return refuse(m.Join[i] + " of its --join addresses does not answer")
		case standing.ClusterId != "" && !slices.ContainsFunc(members, known):
			return refuse(m.Join[i] + " of its --join addresses is a member that it does not know")
		case standing.ClusterId == "" && !slices.Contains(m.Identity.FoundingDisks, standing.DiskId):
			return refuse(m.Join[i] + " of its --join addresses has an empty disk that it has not seen before")
		}
		others++
	}
	if others == 0 {
		return refuse("its --join names no other")
	}
	return nil
}
