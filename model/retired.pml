/*
 * A node drops the replica that a recovery has retired (rule 11).
 *
 * The new era may gain a second voter, and then lose any of its disks. The node's map, and the rows of the root's voters that it asks,
 * may be of any earlier moment: a lost root's never learn more. An operator may recover again, and go on from the retired replica.
 * A loss after the node's question cannot be told from one after the drop, so the promise is of the moment at which it asks.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: lastIsKept -DNO_LIVE_WORD
 * check: lastIsKept -DNO_SECOND_VOTER
 * check: lastIsKept -DNO_LATER_ERA
 * check: survivorIsKept -DNO_LAST_LOOK
 */
#include "promise.h"

mtype = { lastIsKept, survivorIsKept, progress }

byte voters = 1, disks = 1; /* of the new era */
bool listedTwo;             /* some map has shown it with two voters */
bool oldGroupRuns = true;   /* the retired replica's own era, behind a cut */
bool fenced, chosen, dropped;

active proctype newEra() {
	do
	:: d_step { disks == voters && voters < 3; voters++; disks++; listedTwo = true }
	:: d_step { 2 * disks > voters && voters > 1; voters--; disks = (disks > voters -> voters : disks) }
	:: d_step { disks > 0; disks-- }
	:: oldGroupRuns = false
	od
}

active proctype operator() {
	2 * disks <= voters;
	fenced = true;
	chosen = !dropped
}

active proctype node() {
	byte others;
	listedTwo && !fenced; /* Its own map, and two voters of some root. */
	if
	:: d_step {
#ifndef NO_LIVE_WORD
			2 * disks > voters &&
#endif
#ifndef NO_SECOND_VOTER
			voters > 1 &&
#endif
			true;
			others = disks
		}
#ifdef NO_LATER_ERA
	:: d_step { oldGroupRuns; others = disks }
#endif
	fi;
	d_step {
#ifndef NO_LAST_LOOK
		!fenced;
#endif
		dropped = true;
		promise(lastIsKept, others >= 2);
		promise(survivorIsKept, !chosen);
#ifdef SHOW_PROGRESS
		promise(progress, false)
#endif
	}
}
