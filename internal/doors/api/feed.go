package api

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// feed seals the tickets that it gives out, so that no caller can have the stores asked for a place of its own making.
func (d *door) feed(ctx context.Context, r *varvepb.FeedRequest) (*varvepb.FeedResponse, error) {
	if len(r.Ticket) > 0 {
		ticket, err := d.guard.Unseal(r.Namespace, r.Ticket)
		if err != nil {
			return nil, err
		}
		return d.gateway.Reads.ReadTicket(ctx, r.Namespace, ticket)
	}
	page, err := d.gateway.Reads.Feed(ctx, r)
	for _, each := range page.GetTickets() {
		each.Ticket = d.guard.Seal(r.Namespace, each.Ticket)
	}
	return page, err
}
