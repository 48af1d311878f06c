package block

import (
	"cmp"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The protections that a namespace, or one publish, can ask for.
const (
	Auto       = "auto"
	Replicated = "replicated"
	Erasure    = "erasure"
)

// MaxWidth bounds the shards of a pack.
const MaxWidth = 32

// Scheme is a stripe of Data and Parity shards, any Data of which give the pack back. With one data
// shard, every shard is a copy. Its strength is its Parity: the losses that it survives.
type Scheme = varvepb.Scheme

// Width returns the number of shards.
func Width(s *Scheme) int { return int(s.GetData()) + int(s.GetParity()) }

// ValidScheme reports whether packs can be written with s.
func ValidScheme(s *Scheme) bool { return s.GetData() >= 1 && Width(s) <= MaxWidth }

// FormatScheme returns "3x" or "6+3".
func FormatScheme(s *Scheme) string {
	if s.GetData() == 1 {
		return fmt.Sprintf("%dx", Width(s))
	}
	return fmt.Sprintf("%d+%d", s.GetData(), s.GetParity())
}

// CheckProtection reports why protection is none of the three.
func CheckProtection(protection string) error {
	if protection != Auto && protection != Replicated && protection != Erasure {
		return errs.New(errs.Invalid, "%.40q is not a protection: use auto, replicated or erasure", protection)
	}
	return nil
}

// IsLarge reports whether a block fills a pack by itself.
func IsLarge(settings *varvepb.Settings, blockBytes int) bool {
	return blockBytes >= min(LargeBytes, int(settings.GetBlockSize()))
}

// SchemeFor returns what a block is owed. An empty protection stands for the namespace's own.
func SchemeFor(settings *varvepb.Settings, protection string, blockBytes int) *Scheme {
	if protection == "" {
		protection = settings.GetProtection()
	}
	if protection == Erasure || protection == Auto && IsLarge(settings, blockBytes) {
		return settings.GetStripe()
	}
	return settings.GetCopies()
}

// SchemesInUse returns the schemes that a namespace writes with, unless a commit asks for another protection.
func SchemesInUse(settings *varvepb.Settings) (schemes []*Scheme) {
	if settings.GetProtection() != Erasure {
		schemes = append(schemes, settings.GetCopies())
	}
	if settings.GetProtection() != Replicated {
		schemes = append(schemes, settings.GetStripe())
	}
	return schemes
}

// ZoneLimit returns how many of a pack's shards may share a zone, given the number of stores in each.
// It is what the pack can lose, or else the least that fits the cluster. Stores that are down count,
// so that an outage refuses writes instead of crowding them.
func ZoneLimit(s *Scheme, storesByZone map[string]int) int {
	limit := max(1, int(s.GetParity()))
	for ; limit < Width(s); limit++ {
		room := 0
		for _, stores := range storesByZone {
			room += min(limit, stores)
		}
		if room >= Width(s) {
			break
		}
	}
	return limit
}

// RuntBytes is the size below which a stripe is wasteful: each of its shards costs about 100 bytes besides.
const RuntBytes = 64 << 10

// FairStripeBytes returns the size from which a stripe is no runt: RuntBytes, or half of the namespace's largest.
func FairStripeBytes(settings *varvepb.Settings) int {
	return min(RuntBytes, int(cmp.Or(settings.GetBlockSize(), MaxBytes))/2)
}

// Recodes reports whether the copies that `auto` chooses may become stripes.
func Recodes(s *varvepb.Settings) bool {
	return s.GetProtection() != Replicated && s.GetStripe().GetData() > 1 && s.Stripe.Parity >= s.GetCopies().GetParity()
}
