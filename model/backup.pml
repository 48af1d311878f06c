/*
 * A namespace is backed up to stores, and goes on from there when its replicas are gone (rules 5 and 11).
 *
 * The log's first entry makes a snapshot (or removes one, or seals), and its second lets go of a shard. The leader sends entries and bases to two keepers, in any
 * order, and runs on behind a cut while the operator recovers. A keeper may lose power, and may give its copy up when its own map,
 * which changes at any time, prefers the other. era.pml shows that no shard is erased on the old era's word after the fence.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: filesRead -DNO_BACKED_PROOF
 * check: snapshotKept -DNO_BACKED_SNAPSHOT
 * check: snapshotKept -DNO_BACKED_READ
 * check: snapshotKept -DNO_BACKED_NOTE
 * check: snapshotKept -DNO_SYNCED_COPY
 * check: snapshotKept -DNO_WHOLE_CHAIN
 * check: snapshotKept -DNO_KEEPER_FENCE
 * check: snapshotKept -DNO_EVERY_KEEPER
 * check: snapshotKept -DNO_NEWEST_COPY
 * check: snapshotKept -DNO_BACKUP_OVER_SURVIVOR
 * check: snapshotKept -DNO_SUCCESSOR_AHEAD
 * check: snapshotKept -DNO_SUCCESSOR_STAYS
 * check: snapshotKept -DNO_SAME_MAP
 */
#include "promise.h"

#define SEED 1
#define SNAPSHOT 2
#define RELEASE 3

mtype = { filesRead, snapshotKept, progress }

byte applied = SEED, backedUp;
bool acknowledged, seen, erased;
bool noted; /* The log says that the snapshot is backed up, so that a replica which restarts need ask no store. */

byte base[2], entries[2], synced[2]; /* the last two are sets */
bool fenced[2], preferred[2];

bool resumed;
byte kept;

#define step(k, at) ((at) + has(entries[k], (at) + 1))
#define whole(k) ((base[k] > 0) * step(k, step(k, base[k])))

inline receive(rows, entry) {
	d_step {
#ifndef NO_KEEPER_FENCE
		!fenced[k];
#endif
		base[k] = most(base[k], rows);
		entries[k] = entries[k] | entry;
#ifndef NO_SYNCED_COPY
		synced[k] = entries[k];
#endif
#ifndef NO_WHOLE_CHAIN
		backedUp = most(backedUp, whole(k))
#else
		backedUp = most(backedUp, index)
#endif
	}
}

active proctype leader() {
	byte k, index;
	do
	:: d_step { applied < RELEASE; applied++ }
	:: atomic {
			select (k : 0 .. 1);
			select (index : SEED .. applied);
			if
			:: receive(index, 0)
			:: receive(0, (index > SEED) << index)
			:: skip
			fi;
			k = 0;
			index = 0
		}
	:: d_step {
#ifndef NO_BACKED_SNAPSHOT
			backedUp >= SNAPSHOT &&
#endif
			applied >= SNAPSHOT;
			acknowledged = true
		}
	:: backedUp = 0
	:: d_step {
#ifndef NO_BACKED_NOTE
			backedUp >= SNAPSHOT &&
#endif
			applied >= SNAPSHOT;
			noted = true
		}
	:: d_step {
#ifndef NO_BACKED_READ
			(noted || backedUp >= SNAPSHOT) &&
#endif
			applied >= SNAPSHOT;
			seen = true
		}
	:: d_step {
#ifndef NO_BACKED_PROOF
			backedUp >= RELEASE &&
#endif
			applied >= RELEASE && !resumed;
			erased = true
		}
	od
}

active [2] proctype keeper() {
	byte k = _pid % 2, said;
	do
	:: entries[k] = synced[k]
	:: d_step {
			!fenced[k];
#ifndef NO_SAME_MAP
			said = 0;
#endif
			preferred[k] = !preferred[k]
		}
	:: d_step {
#ifndef NO_SUCCESSOR_STAYS
			preferred[1 - k] &&
#endif
			!preferred[k];
			said = whole(1 - k)
		}
	:: d_step {
#ifndef NO_SUCCESSOR_AHEAD
			said >= whole(k) &&
#endif
			said > 0 && !fenced[k];
			base[k] = 0;
			entries[k] = 0;
			synced[k] = 0;
			said = 0
		}
	od
}

active proctype operator() {
	byte k, survivor;
	fenced[0] = true;
	fenced[1] = true;
	for (k : 0 .. 1) {
		if
#ifndef NO_NEWEST_COPY
		:: kept = most(kept, whole(k))
#else
		:: kept = (kept == 0 -> whole(k) : kept)
#endif
#ifdef NO_EVERY_KEEPER
		:: skip
#endif
		fi
	};
	atomic {
		select (survivor : 0 .. applied);
#ifndef NO_BACKUP_OVER_SURVIVOR
		kept = most(kept, survivor);
#else
		kept = (survivor > 0 -> survivor : kept);
#endif
#ifdef SHOW_PROGRESS
		promise(progress, !(survivor == 0 && acknowledged && erased));
#endif
		survivor = 0;
		resumed = true
	}
}

active proctype judge() {
	d_step {
		resumed;
		promise(snapshotKept, !(acknowledged || seen) || kept >= SNAPSHOT);
		promise(filesRead, !erased || kept == 0 || kept >= RELEASE)
	}
}
