package faults

import "slices"

// entry is a fault that a schedule can draw.
type entry struct {
	name, family string
	// weight is its share within its family.
	weight int
	play   func(*scene)
}

// probes says whether the scene, when it is alone, checks that namespaces carry on or refuse.
func (e entry) probes() bool {
	return slices.Contains([]string{
		"restart-one", "restart-majority", "power-one", "power-majority", "pause", "pause-followers", "isolate", "partition", "forgetful-voter",
		"restart-all-but-one", "restart-beside-the-dead", "limp", "maintenance",
	}, e.name)
}

// catalogue lists every fault that the site can do. A seed leans on a few of the families.
func catalogue(traits Traits) []entry {
	entries := []entry{
		{"restart-one", "restarts", 3, restartOne},
		{"restart-several", "restarts", 2, restartSeveral},
		{"restart-majority", "restarts", 2, restartMajority},
		{"restart-all", "restarts", 2, restartAll},
		{"restart-all-but-one", "restarts", 3, restartAllButOne},
		{"restart-beside-the-dead", "restarts", 2, restartBesideTheDead},
		{"restart-in-turn", "restarts", 1, restartInTurn},
		{"maintenance", "restarts", 2, maintain},
		{"storm", "restarts", 2, storm},

		{"pause", "pauses", 2, pauseOne},
		{"pause-past-leases", "pauses", 2, pausePastLeases},
		{"pause-followers", "pauses", 1, pauseFollowers},

		{"isolate", "partitions", 3, isolate},
		{"isolate-voters", "partitions", 1, isolateVoters},
		{"partition", "partitions", 2, partition},
		{"one-way", "partitions", 3, cutOneWay},
		{"bridge", "partitions", 1, bridge},
		{"flap", "partitions", 2, flap},

		{"delay", "links", 2, delay},
		{"lose-replies", "links", 3, loseReplies},
		{"hold-replies", "links", 2, holdReplies},

		{"late-commit", "races", 3, lateCommit},
		{"store-lost-before-commit", "races", 3, loseStoreBeforeCommit},
		{"commit-after-repair", "races", 3, commitAfterRepair},
		{"upload-during-erase", "races", 3, uploadDuringErase},
		{"store-cut-from-group", "races", 1, cutStoresFromGroup},

		{"empty-disk", "old-disks", 2, returnEmpty},
		{"old-image", "old-disks", 2, returnOld},
		{"forgetful-voter", "old-disks", 5, forgetfulVoter},
		{"forgetful-voter-and-notary", "old-disks", 2, forgetfulVoterAndNotary},
		{"restart-all-and-lose-one", "old-disks", 1, restartAllAndLoseOne},

		{"flip-bits", "rot", 3, flipBits},
		{"cut-files", "rot", 2, cutFiles},

		{"slow-disk", "sick-disks", 2, slowDisks},
		{"tight-disk", "sick-disks", 1, tightDisks},
		{"full-disk", "sick-disks", 2, fullDisk},
		{"hung-disk", "sick-disks", 2, hungDisk},
		{"failed-syncs", "sick-disks", 3, failSyncs},
		{"disk-errors", "sick-disks", 1, failCalls},

		{"join", "members", 1, join},
		{"drain", "members", 2, drain},
		{"destroy", "members", 2, destroy},
		{"destroy-several", "members", 1, destroySeveral},
	}
	if traits.ShiftClock {
		entries = append(entries, entry{"clock-jump", "clocks", 4, jumpClocks})
	}
	if traits.ExactTime {
		entries = append(entries, entry{"limp", "pauses", 2, limp})
	}
	if traits.ReserveBytes > 0 {
		entries = append(entries, entry{"cramped-disk", "members", 3, crampDisks})
	}
	if traits.PowerOff {
		entries = append(entries,
			entry{"power-one", "power", 1, powerOne}, entry{"power-majority", "power", 2, powerMajority}, entry{"power-all", "power", 2, powerAll},
			entry{"power-on-slow-disks", "power", 3, powerOnSlowDisks})
	}
	return entries
}
