package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

const rereadTokensEvery = time.Second

// followTokens takes up what an operator writes to the token's file, until `stop` is called.
func (c *Config) followTokens(ctx context.Context) (stop func()) {
	if c.ring == nil || c.ReadTokens == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	reading.Go(func() { c.rereadTokens(ctx) })
	return func() { cancel(); reading.Wait() }
}

// rereadTokens acts only on what it has read twice, since a file that is still being copied may seem to have lost its next token.
func (c *Config) rereadTokens(ctx context.Context) {
	last, taken := [2]trust.Token{c.Token, c.NextToken}, [2]trust.Token{c.Token, c.NextToken}
	for unreadable := false; ctx.Err() == nil; {
		background.Sleep(ctx, rereadTokensEvery)
		token, next, err := c.ReadTokens()
		if err != nil && !unreadable {
			c.Log.Warn("the token's file cannot be read again, and the node goes on as it was", "error", err)
		}
		unreadable = err != nil
		read := [2]trust.Token{token, next}
		if err == nil && read == last && read != taken {
			c.takeTokens(token, next)
			taken = read
		}
		last = read
	}
}

func (c *Config) takeTokens(token, next trust.Token) {
	before := c.ring.IDs()
	ring, err := trust.RingOf(token, next)
	if err == nil {
		err = c.ring.Become(ring)
	}
	if err != nil {
		c.Log.Warn("the token's file has changed, and the node goes on as it was", "error", err)
		return
	}
	if slices.Equal(before, c.ring.IDs()) {
		return
	}
	c.port.EndStaleLinks()
	c.Log.Info("took up the tokens in the file", "ids", c.ring.IDs())
	if clusterID := c.memberOf.Load(); clusterID != nil {
		if err := c.secureAsMember(*clusterID); err != nil {
			c.Log.Warn("cannot make the authority's certificate", "error", err)
		}
	}
}
