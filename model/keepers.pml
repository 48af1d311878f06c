/*
 * The root records whose word counts for a namespace's backup, so that a recovery knows whom it must hear (rules 5 and 11).
 *
 * Any replica may act as the leader, on maps and logs of any age. They change the record at will, also to say that there is no backup.
 * Either store's disk may be replaced. An unforced recovery may come at any moment. backup.pml has what happens on a store.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: snapshotKept -DNO_LISTED_KEEPER
 * check: snapshotKept -DNO_RECORDED_LACK
 * check: snapshotKept -DNO_LACK_REMEMBERED
 * check: snapshotKept -DNO_FORMER_KEEPERS
 * check: snapshotKept -DNO_SAME_DISK
 * check: snapshotKept -DNO_LOGGED_EPOCH
 * check: snapshotKept -DNO_CAUGHT_UP
 */
#include "promise.h"

#define EPOCHS 4
#define ENTRIES 3
#define NOBODY 2

mtype = { snapshotKept, progress }

/* The record, at each epoch of the map. `former` is a set. */
byte epoch, keeper[EPOCHS], former[EPOCHS];
bool incomplete[EPOCHS];

/* The log: as of each entry, the newest epoch that it names, and the entry that did so. Any entry may make a snapshot or free a shard. */
byte last, logged[ENTRIES + 1], loggedAt[ENTRIES + 1];

byte held[2], shown;
bool replaced[2];

#define CURRENT (map == epoch && epoch + 1 < EPOCHS)
#ifndef NO_LOGGED_EPOCH
#define MAY_COUNT (map >= logged[applied])
#else
#define MAY_COUNT true
#endif

inline record(next) {
	d_step {
		CURRENT && next != keeper[epoch];
		epoch++;
		keeper[epoch] = next;
#ifndef NO_FORMER_KEEPERS
		former[epoch] = (former[map] | 1 << keeper[map]) & 3;
#endif
#ifndef NO_LACK_REMEMBERED
		incomplete[epoch] = incomplete[map];
#endif
		incomplete[epoch] = incomplete[epoch] || next == NOBODY
	}
}

inline send(k) {
	d_step {
		!replaced[k] && MAY_COUNT;
		held[k] = most(held[k], applied);
#ifndef NO_LISTED_KEEPER
		shown = most(shown, (keeper[map] == k) * applied)
#else
		shown = most(shown, applied)
#endif
	}
}

inline act() {
	if
	:: skip
	:: d_step {
			last < ENTRIES;
			last++;
			logged[last] = most(logged[last - 1], map);
			loggedAt[last] = (map > logged[last - 1] -> last : loggedAt[last - 1])
		}
	:: send(0)
	:: send(1)
	:: d_step {
#ifndef NO_RECORDED_LACK
			keeper[map] == NOBODY &&
#endif
			MAY_COUNT;
			shown = most(shown, applied)
		}
	:: record(0)
	:: record(1)
	:: record(NOBODY)
	:: d_step {
			CURRENT && keeper[map] != NOBODY &&
#ifndef NO_CAUGHT_UP
			held[keeper[map]] >= loggedAt[applied] &&
#endif
			logged[applied] >= map;
			epoch++;
			keeper[epoch] = keeper[map]
		}
	fi
}

active proctype replicas() {
	byte map, applied;
	do
	:: atomic {
			select (map : 0 .. epoch);
			select (applied : 0 .. last);
			act();
			map = 0;
			applied = 0
		}
	od
}

active proctype disks() {
	do
	:: d_step { replaced[0] = true; held[0] = 0 }
	:: d_step { replaced[1] = true; held[1] = 0 }
	od
}

#ifndef NO_SAME_DISK
#define missed(k) (replaced[k] && (keeper[epoch] == k || has(former[epoch], k)))
#else
#define missed(k) false
#endif

active proctype operator() {
	d_step {
		!incomplete[epoch] && !missed(0) && !missed(1);
		promise(snapshotKept, most(held[0], held[1]) >= shown);
#ifdef SHOW_PROGRESS
		promise(progress, !(replaced[0] && incomplete[1] && shown == ENTRIES))
#endif
	}
}
