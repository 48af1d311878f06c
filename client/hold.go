package client

import (
	"context"
	"time"
)

const (
	// holdLife is how long a hold outlasts a program that is killed.
	holdLife = 30 * time.Second
	// holdTimeout outlasts an election. It is all that a read of an older version loses when there is no majority.
	holdTimeout = 3 * time.Second
)

// HoldVersion keeps the version at an address from expiring until release is called, and returns the address to read it at. That names
// the version and not the read-only transaction that holds it, so that reading needs no majority. If no version expires, or no hold
// can be had, it returns the address as it is. The author is for those who list the transactions.
func (c *Client) HoldVersion(ctx context.Context, address Address, author string) (held Address, release func()) {
	brief, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	if ns, err := c.GetNamespace(brief, address.Namespace); err != nil || !ns.Settings.Expire() {
		return address, func() {}
	}
	t, err := c.Begin(brief, address.Namespace, BeginOptions{TTL: holdLife, ReadOnly: true, Ref: address.Ref, Author: author})
	if err != nil {
		return address, func() {}
	}
	stop := t.KeepAlive(ctx)
	return address.Pin(t.Base), func() {
		stop()
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdTimeout)
		defer cancel()
		_ = t.Abort(brief) // Otherwise it expires.
	}
}

// Expire reports whether the settings let any version go.
func (s Settings) Expire() bool {
	return s.KeepVersions != nil && *s.KeepVersions > 0 || s.KeepFor != nil && *s.KeepFor > 0
}
