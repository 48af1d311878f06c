/*
 * The root goes on from the nodes' maps in a new era (rule 11).
 *
 * Three nodes outside the root, an old root that may still run and tell any of them of a new namespace, and two operators who
 * each reach some of the nodes. A node may restart at any time. The new root gives the namespace's name again if its map lacks it.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: oneRoot -DNO_MAJORITY
 * check: oneRoot -DNO_ONE_PROMISE
 * check: oneRoot -DNO_SYNCED_PROMISE
 * check: nothingUndone -DNO_NEWEST_MAP
 * check: nothingUndone -DNO_MAP_FENCE
 * check: nothingLost -DNO_DEPOSIT
 * check: oneMeaning -DNO_NEW_ORIGIN
 */
#include "promise.h"

mtype = { oneRoot, nothingUndone, nothingLost, oneMeaning, progress }

bool created;     /* by the old root: its versions are of era 0 */
byte heard;       /* the set of nodes whose maps have had that */
bool acknowledged; /* that creation */
byte depositaries; /* the nodes that had synced it by then */
byte promised[3], saved[3];
byte founded;     /* the set of eras that have a root */
byte lacking[2];  /* by operator: the nodes that it fenced, if its root's map lacks the namespace */

active proctype oldRoot() {
	byte n;
	created = true;
	do
	:: atomic {
			select (n : 0 .. 2);
#ifndef NO_MAP_FENCE
			heard = heard | (promised[n] == 0) << n;
#else
			heard = heard | 1 << n;
#endif
			n = 0
		}
	:: d_step {
#ifndef NO_DEPOSIT
			heard != 0 &&
#endif
			!acknowledged;
			acknowledged = true;
			depositaries = heard
		}
	od
}

active [3] proctype restart() { promised[_pid % 3] = saved[_pid % 3] }

active [2] proctype operator() {
	byte n, era, fenced, count;
	bool known;
	select (era : 1 .. 2); /* Its survey may or may not have met the other's promises. */
	for (n : 0 .. 2) {
		if
		:: skip
		:: d_step {
#ifndef NO_ONE_PROMISE
				era > promised[n];
#else
				era >= promised[n];
#endif
				promised[n] = era;
#ifndef NO_SYNCED_PROMISE
				saved[n] = era;
#endif
#ifndef NO_NEWEST_MAP
				known = known || has(heard, n);
#else
				known = has(heard, n);
#endif
				fenced = fenced | 1 << n;
				count++
			}
		fi
	};
	atomic {
#ifndef NO_MAJORITY
		count >= 2;
#else
		count >= 1;
#endif
		promise(oneRoot, !has(founded, era));
		founded = founded | 1 << era;
		lacking[_pid % 2] = (known -> 0 : fenced);
#ifdef NO_NEW_ORIGIN
		era = 0;
#endif
		promise(oneMeaning, known || !created || era != 0)
	}
}

active proctype judge() {
	d_step {
		promise(nothingUndone, ((lacking[0] | lacking[1]) & heard) == 0);
		promise(nothingLost, !acknowledged || lacking[0] == 0 || (depositaries & ~lacking[0]) != 0); /* Only with a silent node. */
#ifdef SHOW_PROGRESS
		promise(progress, founded != 6)
#endif
	}
}
