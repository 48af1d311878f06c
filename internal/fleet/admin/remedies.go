package admin

// Remedy is what an operator does about a health code. docs/troubleshooting.md says more of each.
type Remedy struct{ Code, Text string }

// Remedies has one for every code.
func Remedies() []Remedy {
	return []Remedy{
		{"ROOT_UNAVAILABLE", "Start the root's nodes again. Existing namespaces go on for an hour. If most are gone for good, run `varve root recover`."},
		{"NODE_DOWN", "Start them again, on an empty disk if need be. Remove one that is gone for good with `varve node rm`. If one runs, others cannot reach its address in `varve node ls`."},
		{"NODE_SILENT", "Start them again, or mend the network between them and the node that was asked; `varve node ls` has their addresses."},
		{"LEADER_SLOW", "Bring their groups' other voters back, or mend the processor, network or disk that is named."},
		{"NODE_MAINTENANCE", "Nothing: it ends by itself, at the time in `varve node ls`. Once they are back, or if they will not be, run `varve node maintenance NAME --end`."},
		{"NODE_DRAINING", "Wait with `varve node drain NAME`, and then `varve node rm NAME`; or call it off with --cancel."},
		{"GROUP_DEGRADED", "Nothing, if there are meta nodes enough: a replica that lags catches up, and one that is gone is replaced after --replace-after."},
		{"GROUP_NO_MAJORITY", "Bring their nodes back, with their disks: those that are named here as down or silent. Wipe and remove none. " +
			"If they are gone for good, run `varve root recover` for the root, and then `varve ns recover` for each namespace."},
		{"GROUP_WAITING", "Start the node that is waited for, or others that are down, since some are its group's notaries. Remove it only if it will never return. " +
			"If no voter has the last commits, put a newer disk back, or recover the group."},
		{"REPLICAS_DIFFER", "Bring the group's other replicas back, so that a majority can say which is right."},
		{"BACKUP_BEHIND", "Bring stores back, mend the network to them, or make room on them. Until then snapshots and collection may wait."},
		{"MIRROR_STOPPED", "Do as its reason says, and start `varve mirror create` again. Or keep what it has with `varve mirror promote --force`."},
		{"MIRROR_BEHIND", "Start `varve mirror create` again if it does not run, or mend what it names. If the source is gone for good, run `varve mirror promote --force`."},
		{"MIRROR_INCOMPLETE", "Pause the writers of a branch that is named. A version that has expired in the mirror cannot come again: lengthen its retention, and make another mirror for that snapshot."},
		{"META_DAMAGED", "Nothing, while the other nodes are up. If it happens again, replace the disk."},
		{"META_DISK_FAILED", "Look at the disk, and restart the node on it or on a new one."},
		{"META_DISK_FULL", "Free some room on that disk, but delete nothing in the node's directory. Then raise --reserve-bytes."},
		{"META_DISK_LOW", "Free some room on that disk, but delete nothing in the node's directory. Or move its replicas with `varve node drain`."},
		{"STORE_DISK_FAILED", "Look at the disk, and restart the node on it or on a new one."},
		{"STORE_FULL", "Add stores, or let old versions expire with `varve ns set NS --keep-for`."},
		{"META_FILLING", "Thin those namespaces' history with `varve ns set NS --keep-for --keep-hourly --keep-daily`, and limit --keep-keys-for. Or add meta nodes, or larger disks."},
		{"STORES_FILLING", "See what holds the room with `varve du --history varve://NS`, and thin that history with `varve ns set`. Or add stores."},
		{"TRANSACTIONS_PILE_UP", "Have the job that uses that access key abort what it gives up, or begin with a shorter --ttl. `varve txn ls NS` lists them, and each expires by itself."},
		{"TOO_FEW_STORES", "Add stores, or bring back those that are written off or draining."},
		{"TOO_FEW_ZONES", "Add stores in another zone. Replicas need meta nodes in three zones, and from four machines on, three must lie outside each zone. A root of four or five needs five, with at most two in a zone."},
		{"WRITES_REFUSED", "Bring stores back, or add some. Beside META_DISK_LOW or META_DISK_FULL, make room on those disks."},
		{"DATA_UNPROTECTED", "Add nodes, and then raise the protection with `varve ns set`."},
		{"PROTECTION_RISING", "Wait until the older blocks are re-coded. If there are too few zones, that waits for another."},
		{"PACKS_DEGRADED", "Bring nodes back, or wait for repair, which begins after --repair-after at the latest. Stop no other node."},
		{"PACKS_LOST", "Bring nodes back, with their disks. If other disks have stood in, swap one at a time, let repair end, and keep those. Failing that, upload again what `varve lost NS` lists."},
		{"PACKS_CROWDED", "Nothing, if the other zones have stores with room: the shards are moved."},
		{"PACKS_UNCOUNTED", "Bring back the nodes of those namespaces. If they are up they were slow, so ask again."},
	}
}

func remedyFor(code string) string {
	for _, remedy := range Remedies() {
		if remedy.Code == code {
			return remedy.Text
		}
	}
	return ""
}
