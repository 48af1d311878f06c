package membership

import (
	"context"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// DepositEverywhere has every member sync a map as new as m, and names those that have not. What all have saved
// outlasts any recovery of the root, also in a cluster that is too small for a Deposit.
func DepositEverywhere(ctx context.Context, net *transport.Net, m *cluster.Map) (unsaved []string) {
	ctx, cancel := context.WithTimeout(ctx, depositTimeout)
	defer cancel()
	members := m.Members()
	unsaved = make([]string, len(members))
	var calls sync.WaitGroup
	for i, node := range members {
		calls.Go(func() {
			if saveAt(ctx, net, m, cluster.Peer(node)) != nil {
				unsaved[i] = node.Name
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(unsaved, func(name string) bool { return name == "" })
}
