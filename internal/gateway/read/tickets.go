package read

import (
	"context"
	"encoding/hex"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A branch keeps no replaced file, so a mirror that asks for a file by its path may always come too late. But shards outlive their rows
// for a while. So a page of the feed can say where its blocks lay, and a mirror reads them there. Such a ticket holds nothing back
// from collection, and the block's hash decides whether what is read is right.

// withTickets returns a page that has the places as tickets, which a door must seal before they leave the gateway.
func withTickets(page *varvepb.FeedResponse, places []*blockpb.Place) *varvepb.FeedResponse {
	page = page.CloneVT() // Other requests may share the answer.
	for _, place := range places {
		ticket, _ := place.MarshalVT() // It cannot fail.
		page.Tickets = append(page.Tickets, &varvepb.BlockTicket{Sha256: hex.EncodeToString(place.Block.Sha256), Ticket: ticket})
	}
	return page
}

// ReadTicket takes one whose seal a door has checked and removed. The reply has no block if its shards have gone.
func (rd *Reader) ReadTicket(ctx context.Context, namespace string, ticket []byte) (*varvepb.FeedResponse, error) {
	place := &blockpb.Place{}
	if place.UnmarshalVT(ticket) != nil || place.Block == nil || place.Pack == nil {
		return nil, errs.New(errs.Invalid, "that is no ticket from a feed")
	}
	ns, err := rd.namespaces.Lookup(ctx, namespace)
	if err != nil {
		return nil, err
	}
	read, err := rd.readBlocks(ctx, ns, []*blockpb.Place{place})
	return &varvepb.FeedResponse{FreshBlocks: read}, err
}
