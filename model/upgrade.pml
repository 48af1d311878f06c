/*
 * A rolling upgrade from level 1 to level 2. Nodes restart with either build at any time, and one joins, while an operator finishes.
 *
 * A node writes at the cluster's level as soon as it runs. Disks that go back to old images are left out: a node ends once it
 * hears of a level that it lacks, and a replica stops at such an entry.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: wayBack -DNO_CLUSTERS_LEVEL
 * check: understood -DNO_MARK_FIRST
 * check: understood -DNO_EVERY_NODE
 * check: understood -DNO_SAME_MEMBERS
 * check: understood -DNO_JOIN_CHECK
 * check: understood -DNO_JOIN_MARK
 */
#include "promise.h"

#define NODES 3

mtype = { understood, wayBack, progress }

byte level = 1, members = NODES - 1;
byte build[NODES] = 1, needs[NODES] = 1;
bool finishing;

active [NODES] proctype node() {
	do
	:: build[_pid] = 2
	:: d_step { needs[_pid] == 1; build[_pid] = 1 }
	:: d_step {
#ifndef NO_JOIN_CHECK
			build[_pid] >= level &&
#endif
			_pid == members;
#ifndef NO_JOIN_MARK
			needs[_pid] = level;
#endif
			members++
		}
	:: d_step {
			_pid < members;
			promise(understood, build[_pid] >= level);
#ifndef NO_CLUSTERS_LEVEL
			promise(wayBack, finishing || level == 1)
#else
			promise(wayBack, finishing || build[_pid] == 1)
#endif
		}
	od
}

active proctype operator() {
	byte n, seen;
	d_step { finishing = true; seen = members };
	for (n : 0 .. seen - 1) {
		if
#ifndef NO_MARK_FIRST
		:: d_step { build[n] == 2; needs[n] = 2 }
#else
		:: build[n] == 2
#endif
#ifdef NO_EVERY_NODE
		:: skip
#endif
		fi
	};
	atomic {
#ifndef NO_SAME_MEMBERS
		members == seen;
#endif
		level = 2
	};
#ifdef SHOW_PROGRESS
	promise(progress, members < NODES)
#endif
}
