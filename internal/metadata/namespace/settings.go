package namespace

import (
	"cmp"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	minBlockBytes  = 4 << 10
	minStagedBytes = 1 << 20
	// longestComparedMs is about 292 years. The Go client cannot tell longer times apart, so it could never name one.
	longestComparedMs = (1<<63 - 1) / 1_000_000
)

func usualCopies() *block.Scheme { return &block.Scheme{Data: 1, Parity: 2} }
func usualStripe() *block.Scheme { return &block.Scheme{Data: 6, Parity: 3} }

// FirstSettings completes what a namespace's creator asked for, in a cluster of so many stores. The default is the same in
// every cluster, since one that is still forming looks small. So where it would leave no store to spare, the creator must choose.
func FirstSettings(asked *varvepb.Settings, stores int) (*varvepb.Settings, error) {
	if stores == 0 {
		return nil, errs.New(errs.Invalid, "the cluster has no stores yet")
	}
	if stores < UsualStores && asked.GetProtection() == "" && asked.GetCopies() == nil && asked.GetStripe() == nil {
		return nil, errTooFewStores("the default protection", UsualStores, stores)
	}
	settings := overlay(&varvepb.Settings{
		Protection:     new(block.Auto),
		Copies:         usualCopies(),
		Stripe:         usualStripe(),
		BlockSize:      new(uint32(block.MaxBytes)),
		MaxStagedBytes: new(uint64(leases.DefaultStagedBytes)),
	}, asked)
	return settings, checkSettings(settings, asked, stores)
}

// Notes tell an owner where auto gives less than it usually does.
func Notes(s *varvepb.Settings) (notes []string) {
	note := func(blocks string, scheme, usual *block.Scheme) {
		if s.GetProtection() == block.Auto && block.Width(scheme) < block.Width(usual) {
			notes = append(notes, fmt.Sprintf("%s blocks are kept as %s, which survives the loss of %d; the usual %s needs %d stores",
				blocks, block.FormatScheme(scheme), scheme.GetParity(), block.FormatScheme(usual), block.Width(usual)))
		}
	}
	note("small", s.GetCopies(), usualCopies())
	note("large", s.GetStripe(), usualStripe())
	return notes
}

func overlay(base, change *varvepb.Settings) *varvepb.Settings {
	if change == nil {
		return base
	}
	return &varvepb.Settings{
		Protection:     cmp.Or(change.Protection, base.Protection),
		Copies:         cmp.Or(change.Copies, base.Copies),
		Stripe:         cmp.Or(change.Stripe, base.Stripe),
		BlockSize:      cmp.Or(change.BlockSize, base.BlockSize),
		KeepVersions:   cmp.Or(change.KeepVersions, base.KeepVersions),
		KeepForMs:      cmp.Or(change.KeepForMs, base.KeepForMs),
		KeepHourlyMs:   cmp.Or(change.KeepHourlyMs, base.KeepHourlyMs),
		KeepDailyMs:    cmp.Or(change.KeepDailyMs, base.KeepDailyMs),
		MaxStagedBytes: cmp.Or(change.MaxStagedBytes, base.MaxStagedBytes),
		KeepKeysForMs:  cmp.Or(change.KeepKeysForMs, base.KeepKeysForMs),
		QuotaBytes:     cmp.Or(change.QuotaBytes, base.QuotaBytes),
		Protected:      cmp.Or(change.Protected, base.Protected),
		HardCap:        cmp.Or(change.HardCap, base.HardCap),
	}
}

// checkSettings wants room for the schemes that the namespace writes with, and for any other that the change names.
func checkSettings(s, change *varvepb.Settings, stores int) error {
	switch {
	case s.GetBlockSize() < minBlockBytes || s.GetBlockSize() > block.MaxBytes:
		return errs.New(errs.Invalid, "a block size is between %d and %d bytes", minBlockBytes, block.MaxBytes)
	case s.GetMaxStagedBytes() < minStagedBytes:
		return errs.New(errs.Invalid, "the limit on staged bytes is at least %d", minStagedBytes)
	case tree.Thins(s) && s.GetKeepVersions() == 0 && s.GetKeepForMs() == 0:
		return errs.New(errs.Invalid, "--keep-hourly and --keep-daily thin out what --keep-for or --keep-versions lets go, and so need one of those; "+
			"to keep every version, set all four to 0")
	case s.Copies.GetData() != 1 || !block.ValidScheme(s.Copies) || !block.ValidScheme(s.Stripe):
		return errs.New(errs.Invalid, "copies have one data shard, a stripe has at least one, and neither has over %d shards", block.MaxWidth)
	}
	if err := CheckProtection(s, s.GetProtection()); err != nil {
		return err
	}
	for _, scheme := range append(block.SchemesInUse(s), change.GetCopies(), change.GetStripe()) {
		if block.Width(scheme) > stores {
			return errTooFewStores(block.FormatScheme(scheme), block.Width(scheme), stores)
		}
	}
	return nil
}

// CheckProtection reports why a namespace with these settings cannot give a protection.
func CheckProtection(s *varvepb.Settings, protection string) error {
	if protection == block.Erasure && s.GetStripe().GetData() == 1 {
		return errs.New(errs.Invalid, "the namespace has no stripe, only copies; give it one, such as 6+3, when the cluster has the stores")
	}
	return block.CheckProtection(protection)
}

// NamesThinning reports whether a change of the settings needs level 3.
func NamesThinning(change *varvepb.Settings) bool {
	return change != nil && (change.KeepHourlyMs != nil || change.KeepDailyMs != nil)
}

// sameRetention goes by thinning only if the client knows of it.
func sameRetention(now, seen *varvepb.Settings) bool {
	same := func(aMs, bMs uint64) bool { return min(aMs, longestComparedMs) == min(bMs, longestComparedMs) }
	sameThinning := !NamesThinning(seen) || same(now.GetKeepHourlyMs(), seen.GetKeepHourlyMs()) && same(now.GetKeepDailyMs(), seen.GetKeepDailyMs())
	return sameThinning && now.GetKeepVersions() == seen.GetKeepVersions() && same(now.GetKeepForMs(), seen.GetKeepForMs())
}

// configure changes the settings. Blocks that are already stored are never made weaker.
func (s step) configure(change, ifRetention *varvepb.Settings) *pb.Result {
	if s.Header.Level < level.Three && NamesThinning(change) {
		return apply.Failed(errLevelLags())
	}
	if ifRetention != nil && !sameRetention(s.Header.Settings, ifRetention) {
		return apply.Failed(errs.New(errs.Conflict, "somebody has changed the namespace's retention meanwhile; no setting was changed"))
	}
	settings := overlay(s.Header.Settings, change)
	if settings.GetBlockSize() != s.Header.Settings.GetBlockSize() {
		return apply.Failed(errs.New(errs.Invalid, "a namespace's block size is fixed when it is created"))
	}
	if err := checkSettings(settings, change, s.stores.Machines); err != nil {
		return apply.Failed(err)
	}
	protection.NoteRaise(&s.Context, settings)
	s.noteQuota(settings)
	s.Header.Settings, s.Header.SettingsIndex, s.Header.NextExpiryMs = settings, s.Index, 0
	return apply.Succeeded(s.Header.Head)
}
