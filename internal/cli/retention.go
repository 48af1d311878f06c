package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// defaultKeepFor lets a listing or a diff of several pages end. With a count of versions alone, a busy namespace, or
// a recursive removal's own commits, would expire the version that it began at within a second.
const defaultKeepFor = 10 * time.Minute

// givesOnlyACount reports whether a change limits the versions, and says nothing of time.
func givesOnlyACount(asked client.Settings) bool {
	return asked.KeepVersions != nil && *asked.KeepVersions > 0 && asked.KeepFor == nil
}

// withDefaultKeepFor leaves the time alone once versions expire, since by then it has been chosen.
func withDefaultKeepFor(asked, old client.Settings) client.Settings {
	if givesOnlyACount(asked) && !old.Expire() {
		asked.KeepFor = new(defaultKeepFor)
	}
	return asked
}

// settleRetention completes a change of settings, and has it confirmed if it loses history. It also returns the settings that it
// went by, if any. Beside others the same change could lose more.
func (a *app) settleRetention(ctx context.Context, c *client.Client, name string, asked client.Settings) (_ client.Settings, seen *client.Settings, _ error) {
	leavesRetention := asked.KeepVersions == nil && asked.KeepFor == nil && asked.KeepHourly == nil && asked.KeepDaily == nil
	if leavesRetention || a.yes && !givesOnlyACount(asked) {
		return asked, nil, nil
	}
	ns, err := c.GetNamespace(ctx, name)
	if err != nil {
		return asked, nil, err
	}
	old := ns.Settings
	asked = withDefaultKeepFor(asked, old)
	after := client.Settings{
		KeepVersions: cmp.Or(asked.KeepVersions, old.KeepVersions), KeepFor: cmp.Or(asked.KeepFor, old.KeepFor),
		KeepHourly: cmp.Or(asked.KeepHourly, old.KeepHourly), KeepDaily: cmp.Or(asked.KeepDaily, old.KeepDaily),
	}
	if a.yes || !keepsLess(after, old) {
		return asked, &old, nil
	}
	return asked, &old, a.confirm(ctx, fmt.Sprintf("%s keeps %s, and would keep only %s; other versions are lost for good, unless a snapshot names them",
		name, formatRetention(old), formatRetention(after)))
}

func keepsLess(after, before client.Settings) bool {
	if !after.Expire() || !before.Expire() {
		return after.Expire()
	}
	// An hour's last version is also covered by the time for all, and a day's last by both.
	hourly := func(s client.Settings) time.Duration { return max(*s.KeepFor, orZero(s.KeepHourly)) }
	daily := func(s client.Settings) time.Duration { return max(hourly(s), orZero(s.KeepDaily)) }
	thinsMore := hourly(after) < hourly(before) || daily(after) < daily(before)
	return *after.KeepVersions < *before.KeepVersions || *after.KeepFor < *before.KeepFor || thinsMore
}

func orZero(d *time.Duration) time.Duration { return *cmp.Or(d, new(time.Duration)) }

// formatDays writes whole days as they are given.
func formatDays(d time.Duration) string {
	const day = 24 * time.Hour
	if d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}
