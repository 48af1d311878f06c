package salvage

import (
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// recentMs is how long before another a recovery may have been an interrupted attempt at it. It is a day.
const recentMs = 24 * 3600_000

// report tells of a namespace's last recovery. Those before it may have ended without a report, so their losses are told again:
// as part of this one if nothing was committed in between, and else in a note.
func report(response *varvepb.RecoverNamespaceResponse, recoveries []*varvepb.Recovery) {
	for _, earlier := range slices.Backward(recoveries) {
		switch all := response.Recovery; {
		case all == nil:
			response.Recovery = earlier.CloneVT()
		case all.LastVersion == earlier.ResumedVersion || all.LastVersion == earlier.LastVersion:
			all.EndedTransactions += earlier.EndedTransactions
			all.LastVersion, all.LastVersionUnixMs = earlier.LastVersion, earlier.LastVersionUnixMs
			all.Complete, all.MissingEntries = all.Complete && earlier.Complete, all.MissingEntries+earlier.MissingEntries
		case !earlier.Complete && all.UnixMs-earlier.UnixMs < recentMs:
			response.Notes = append(response.Notes, fmt.Sprintf("an earlier recovery may have lost what was acknowledged between versions %d and %d",
				earlier.LastVersion, earlier.ResumedVersion))
		}
	}
}
