package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// transactionsPerPage is all that a namespace can have below level 3. So a client that knows of no pages misses none that it could have had.
const transactionsPerPage = 2 * leases.PlacesBelowLevelThree

func (q query) listTransactions(asked *pb.ListTransactions) *varvepb.ListTransactionsResponse {
	if asked.GetBranches() && asked.EndedFrom != nil {
		return &varvepb.ListTransactionsResponse{Ended: q.listEnded(*asked.EndedFrom)}
	}
	if q.header.Level < level.Three {
		asked = &pb.ListTransactions{Branches: asked.GetBranches()}
	}
	page := &varvepb.ListTransactionsResponse{}
	for lease := range q.leasesFor(asked) {
		t := lease.Transaction
		if t == nil || t.Branch != asked.GetBranches() || asked.GetAuthor() != "" && t.Author != asked.Author {
			continue
		}
		if len(page.Transactions) == transactionsPerPage {
			page.Next = lease.Id
			break
		}
		described := DescribeTransaction(lease, q.loggedMs)
		if q.header.Level >= level.Three {
			described.MergeState = mergeState(lease)
		}
		page.Transactions = append(page.Transactions, described)
	}
	return page
}

// leasesFor yields some that include all which are asked for.
func (q query) leasesFor(asked *pb.ListTransactions) func(func(*pb.Lease) bool) {
	switch {
	case asked.GetRef() != "":
		return func(yield func(*pb.Lease) bool) {
			outcome, lease := &pb.TransactionOutcome{}, &pb.Lease{}
			if q.rows.Get(schema.TextKey(schema.TransactionOutcomes, asked.Ref), outcome) && q.rows.Get(schema.NumberKey(schema.Leases, outcome.Lease), lease) {
				yield(lease)
			}
		}
	case asked.GetBranches():
		return leases.ReadKind(q.rows, q.header.Level, leases.OfBranches, asked.From)
	case asked.GetAuthor() != "":
		return leases.ReadKind(q.rows, q.header.Level, leases.OfAuthor(asked.Author), asked.From)
	}
	return leases.ReadFrom(q.rows, asked.GetFrom())
}
