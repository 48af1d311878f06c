package cli

import (
	"context"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// hold is HoldVersion for any address. A snapshot needs none, and a transaction is kept alive.
func hold(ctx context.Context, c *client.Client, address client.Address) (held client.Address, release func()) {
	if address.InTransaction() {
		return address, keepAlive(ctx, c, address)
	}
	if ref, _ := names.ParseRef(address.Ref); ref.Snapshot != "" && ref.Back == 0 {
		return address, func() {}
	}
	return c.HoldVersion(ctx, address, authorOr(""))
}

// keepAlive renews the transaction that an address lies in, if any. A gateway sees its use only during a request,
// and a command may spend far longer on its own files.
func keepAlive(ctx context.Context, c *client.Client, address client.Address) (stop func()) {
	return c.Transaction(address.Namespace, address.Ref).KeepAlive(ctx)
}
