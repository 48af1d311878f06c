package cli

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

const (
	// holdLife is how long a hold outlasts a command that is killed.
	holdLife = 30 * time.Second
	// holdPatience outlasts an election. It is all that a read of an older version loses when there is no majority.
	holdPatience = 3 * time.Second
)

// hold keeps the version at an address from expiring until release is called, and returns the address to
// read it at. That names the version and not the read-only transaction that holds it, so that reading needs
// no majority. If no hold can be had, the read goes ahead without one.
func hold(ctx context.Context, c *client.Client, address client.Address) (held client.Address, release func()) {
	if address.InTransaction() {
		return address, keepAlive(ctx, c, address)
	}
	if ref, _ := names.ParseRef(address.Ref); ref.Snapshot != "" && ref.Back == 0 {
		return address, func() {}
	}
	brief, cancel := context.WithTimeout(ctx, holdPatience)
	defer cancel()
	if ns, err := c.GetNamespace(brief, address.Namespace); err != nil || !expires(ns.Settings) {
		return address, func() {}
	}
	t, err := c.Begin(brief, address.Namespace, client.BeginOptions{TTL: holdLife, ReadOnly: true, Ref: address.Ref, Author: authorOr("")})
	if err != nil {
		return address, func() {}
	}
	stop := t.KeepAlive(ctx)
	return address.Pin(t.Base), func() {
		stop()
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdPatience)
		defer cancel()
		_ = t.Abort(brief) // Otherwise it expires.
	}
}

// keepAlive renews the transaction that an address lies in, if any. A gateway sees its use only during a request,
// and a command may spend far longer on its own files.
func keepAlive(ctx context.Context, c *client.Client, address client.Address) (stop func()) {
	return c.Transaction(address.Namespace, address.Ref).KeepAlive(ctx)
}

func expires(s client.Settings) bool { return *s.KeepVersions > 0 || *s.KeepFor > 0 }
