package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// mirrorLagLimit is what a mirror is meant to keep within.
const mirrorLagLimit = time.Minute

// addMirrors goes by this cluster's clocks alone, so the source's need not agree with them.
func (r report) addMirrors(counts []finding[*pb.Counted], now time.Time) {
	var stopped, behind, incomplete []string
	for _, c := range counts {
		f := c.answer.GetFollowing()
		if f == nil {
			continue
		}
		lag := max(0, now.Sub(time.UnixMilli(cmp.Or(f.LevelUnixMs, f.BeganUnixMs))))
		r.Mirrors = append(r.Mirrors, &varvepb.MirrorLag{Name: c.ns.Name, Seconds: uint64(lag.Seconds())})
		switch trouble := f.Contact.GetTrouble(); {
		case f.Contact.GetStopped():
			stopped = append(stopped, fmt.Sprintf("%s (%s)", c.ns.Name, trouble))
		case lag <= mirrorLagLimit:
		case now.Sub(time.UnixMilli(f.ContactUnixMs)) > mirrorLagLimit/2:
			behind = append(behind, c.ns.Name+" (no program follows its source)")
		default:
			behind = append(behind, fmt.Sprintf("%s (%s)", c.ns.Name, cmp.Or(trouble, "it is catching up")))
		}
		if lacking := f.Round.GetLacking(); len(lacking) > 0 {
			incomplete = append(incomplete, fmt.Sprintf("%s (%s)", c.ns.Name, strings.Join(lacking, " and ")))
		}
	}
	slices.SortFunc(r.Mirrors, func(a, b *varvepb.MirrorLag) int { return cmp.Compare(a.Name, b.Name) })
	r.addIfAny(healthWarn, "MIRROR_STOPPED", "mirrors have stopped following their sources", stopped)
	r.addIfAny(healthWarn, "MIRROR_BEHIND", "mirrors are over a minute behind their sources", behind)
	r.addIfAny(healthWarn, "MIRROR_INCOMPLETE", "mirrors lack snapshots or branches that their sources have", incomplete)
}
