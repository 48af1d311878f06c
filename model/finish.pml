/*
 * The end of an upgrade (upgrade.pml has its beginning). The root has risen, and one namespace follows it, while an operator asks the
 * nodes one by one. Once the finish is recorded, no disk may have rows of the old level, in a replica or as the base of a backup.
 *
 * A replica rises in memory, and a restart takes it back to what its tables had flushed. Rows travel to a new replica, which the map
 * lists first, and to a keeper, which knows nothing until they have come. Old images of disks are left out: the next build refuses their directories.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: followed -DNO_FLUSH
 * check: followed -DNO_LISTED_REPLICAS
 * check: followed -DNO_BACKUPS
 * check: followed -DNO_BASES_UNDER_WAY
 * check: followed -DNO_SECOND_ROUND
 */
#include "promise.h"

#define NODES 3
#define NONE 0
#define OLD 1
#define NEW 2
#ifndef NO_SECOND_ROUND
#define ROUNDS 2
#else
#define ROUNDS 1
#endif

mtype = { followed, progress }

byte memory[NODES], disk[NODES], base[NODES];
bool listed[NODES];
/* What each node is sending, and to whom. */
byte snapshot[NODES], snapshotTo[NODES], sending[NODES], sendingTo[NODES];
bool finished;

proctype node(byte self) {
	byte to;
	do
	:: d_step { memory[self] == OLD; memory[self] = NEW }
	:: disk[self] = memory[self]
	:: memory[self] = disk[self]
	:: atomic {
			memory[self] != NONE && snapshot[self] == NONE;
			select (to : 0 .. NODES - 1);
			if
			:: !listed[to] -> listed[to] = true; snapshot[self] = memory[self]; snapshotTo[self] = to
			:: else
			fi;
			to = 0
		}
	:: d_step {
			snapshot[self] != NONE;
			memory[snapshotTo[self]] = snapshot[self]; disk[snapshotTo[self]] = snapshot[self];
			snapshot[self] = NONE; snapshotTo[self] = 0
		}
	:: atomic {
			memory[self] != NONE && sending[self] == NONE;
			select (to : 0 .. NODES - 1);
			sending[self] = memory[self]; sendingTo[self] = to; to = 0
		}
	:: d_step { sending[self] != NONE; base[sendingTo[self]] = sending[self]; sending[self] = NONE; sendingTo[self] = 0 }
	:: promise(followed, !finished || disk[self] != OLD && base[self] != OLD)
	od
}

init {
	byte round, n;
	bool hadReplica[NODES];
	atomic {
		memory[1] = OLD; disk[1] = OLD; listed[1] = true;
		for (n : 0 .. NODES - 1) { run node(n) }
	};
	/* A round that finds something starts all over, which is no different from one that waits. */
	for (round : 1 .. ROUNDS) {
		for (n : 0 .. NODES - 1) {
			d_step {
#ifndef NO_BACKUPS
				base[n] != OLD &&
#endif
#ifndef NO_BASES_UNDER_WAY
				sending[n] != OLD &&
#endif
				memory[n] != OLD;
				hadReplica[n] = memory[n] != NONE;
#ifndef NO_FLUSH
				disk[n] = memory[n]
#endif
			}
		};
#ifndef NO_LISTED_REPLICAS
		/* The map is read after the answers. */
		listed[0] == hadReplica[0] && listed[1] == hadReplica[1] && listed[2] == hadReplica[2]
#endif
	};
	finished = true;
#ifdef SHOW_PROGRESS
	promise(progress, !listed[0] || base[2] == NONE)
#endif
}
