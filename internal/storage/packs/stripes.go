package packs

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Copies that are re-coded later are written four and a half times and read twice. A pack that is a fair stripe as it is can
// be spared that. But a stripe needs more stores, so it is only tried: where it would have to wait for one, it is copies after all.

// stripeAtOnce gives packs the scheme of their Stripe, if their bytes are worth the messages to the further stores.
func (p *Packs) stripeAtOnce(all []*Unwritten) {
	m, bytes := p.maps.Map(), 0
	may := func(u *Unwritten) bool {
		return u.Stripe != nil && (m.SurvivesZone(u.Stripe) || !m.SurvivesZone(u.Pack.Scheme))
	}
	for _, u := range all {
		if may(u) {
			bytes += len(u.Data)
		}
	}
	for _, u := range all {
		if bytes >= block.RuntBytes && may(u) {
			u.copies, u.Pack.Scheme = u.Pack.Scheme, u.Stripe
		}
	}
}

// tentative reports whether its packs can still become copies.
func (w *write) tentative() bool { return w.packs[0].copies != nil }

func errNoStripe() error { return errs.New(errs.Unavailable, "too few stores are prompt for a stripe") }

// giveUpStripes keeps the copies from the names that the stripes were sent under (rule 1), and has the log told of those.
func (w *write) giveUpStripes() {
	if !w.tentative() {
		return
	}
	w.noteLaggards()
	clear(w.winners)
	for _, u := range w.packs {
		u.sent, u.Pack.PassedOver = w.sent, w.passedOver()
	}
}

// backToCopies follows the failure of its packs as stripes.
func (w *write) backToCopies() {
	for _, u := range w.packs {
		u.Pack.Scheme, u.copies = u.copies, nil
	}
}
