package admin

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// addTransactions names those who leave the most open, and warns while there is still time to end them.
func (r report) addTransactions(counts []finding[*pb.Counted]) {
	var culprits []string
	for _, c := range counts {
		held := c.answer.LargestHolder.CloneVT()
		if held == nil {
			continue
		}
		held.Namespace = c.ns.Name
		r.OpenTransactions = append(r.OpenTransactions, held)
		culprit := fmt.Sprintf("%s (%d that stage %d bytes, of the access key %s)", held.Namespace, held.Count, held.StagedBytes, cmp.Or(held.AccessKey, "of everyone"))
		culprits = appendIf(held.NearLimit, culprits, culprit)
	}
	slices.SortFunc(r.OpenTransactions, func(a, b *varvepb.OpenTransactions) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Namespace, b.Namespace))
	})
	r.OpenTransactions = r.OpenTransactions[:min(len(r.OpenTransactions), maxHotNamespaces)]
	r.addIfAny(healthWarn, "TRANSACTIONS_PILE_UP", "open transactions hold over three quarters of namespaces' places or staging room, so more may soon be refused", culprits)
}
