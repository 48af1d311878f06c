package namespace

import (
	"cmp"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// UsualStores is the smallest cluster for the default protection: a stripe's nine, and one so that writes go on while a node is down.
const UsualStores = 10

// Suggest returns a protection for fewer stores than that. It leaves one to spare, if it can and still survive a loss.
func Suggest(stores int) *varvepb.Settings {
	copies := &block.Scheme{Data: 1, Parity: uint32(min(2, stores-1))}
	if stores == 3 {
		copies.Parity = 1
	}
	if stores < 6 {
		return &varvepb.Settings{Copies: copies, Stripe: copies.CloneVT()}
	}
	return &varvepb.Settings{Copies: copies, Stripe: &block.Scheme{Data: uint32(min(6, stores-4)), Parity: 3}}
}

// suggestFlags says the same as flags of `varve ns create`.
func suggestFlags(stores int) string {
	s := Suggest(stores)
	if s.Stripe.Data == 1 {
		return fmt.Sprint("--protection replicated --copies ", block.Width(s.Copies))
	}
	return "--stripe " + block.FormatScheme(s.Stripe)
}

// ForSmallCluster fills in, for auto, the schemes that a creator has left out with those that are suggested for so many stores.
func ForSmallCluster(asked *varvepb.Settings, stores int) *varvepb.Settings {
	if cmp.Or(asked.GetProtection(), block.Auto) != block.Auto {
		return asked
	}
	suggested := Suggest(stores)
	if suggested.Stripe.Data == 1 {
		suggested.Stripe = cmp.Or(asked.GetCopies(), suggested.Copies).CloneVT()
	}
	return overlay(suggested, asked)
}

func errTooFewStores(what string, needs, stores int) error {
	catch := "which leaves a store to spare, so that writes go on while a node is down"
	switch stores {
	case 1:
		catch = "which survives no loss"
	case 2:
		catch = "which refuses writes while a node is down"
	}
	return errs.New(errs.Invalid, "%s needs %d stores, and the cluster has %d; nothing was applied. Wait until more have joined, or give `%s`, %s",
		what, needs, stores, suggestFlags(stores), catch)
}
