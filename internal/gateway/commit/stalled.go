package commit

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Fewer changes than this are not worth ending a publish for.
const fewChangeBytes = 16 << 10

// Stalled is for a door to call, and to call again, while it waits for a sender that has all but stopped. Nothing else may be
// called meanwhile. The publish gives back the staging room that it has not used. If others want its memory, it is to be
// dropped with the error that is returned.
func (p *Publish) Stalled() error {
	wanted := p.changeBytes > fewChangeBytes && p.pl.limits.Changes.Wanted()
	if p.upload != nil {
		p.upload.DropBudget()
		wanted = wanted || p.upload.Wanted()
	}
	if !wanted {
		return nil
	}
	p.pl.limits.Refused.Stalled.Add(1)
	return errs.New(errs.Overloaded, "the upload had stalled while others waited for the gateway's memory; nothing was applied")
}
