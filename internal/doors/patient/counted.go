package patient

import (
	"context"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Counted is a body that is read into memory. It takes its key's share as its bytes arrive, so one that is only announced holds nothing.
type Counted struct {
	body   io.Reader
	shares *admission.Shares
	flow   admission.Flow
	bytes  int64
}

// Count's caller must call Release.
func Count(body io.Reader, shares *admission.Shares, key string) *Counted {
	return &Counted{body: body, shares: shares, flow: admission.Flow{Key: key}}
}

func (c *Counted) Read(buffer []byte) (int, error) {
	n, err := c.body.Read(buffer)
	if n > 0 {
		if err := c.shares.Take(context.Background(), c.flow, int64(n), 0); err != nil {
			return 0, err
		}
		c.bytes += int64(n)
	}
	return n, err
}

// Stalled is for the Reader beneath. It drops a body that holds memory worth having, if others want that.
func (c *Counted) Stalled() error {
	if c.bytes > smallReplyBytes && c.shares.Wanted() {
		return errs.New(errs.Overloaded, "the request had stalled while others waited for the gateway's memory; nothing was applied")
	}
	return nil
}

// Release gives back all that has been read.
func (c *Counted) Release() { c.shares.Give(c.flow, c.bytes) }
