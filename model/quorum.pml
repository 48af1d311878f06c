/*
 * Those of a wide set of notaries that took a note, and those that answer a restarted voter, have a sound one in common.
 * notary.pml rests on that, since it takes each set for one notary.
 *
 * Each of NOTARIES is in any of four zones, took the note or did not, and answers or is silent. Up to OLD of them have
 * gone back and forgotten it. The restarted voter's own notary is one of those.
 * A restart does without any NODES of them, or a zone and BESIDE more. With BESIDE=-1 zones do not count.
 * The set of three is that of a lone voter on three machines, whose copy is the old disk.
 * A recovery that says that nothing is lost needs the same answers. With ONE_WITNESS it asks only that the silent could not have decided alone.
 *
 * check: holds -DNOTARIES=12 -DOLD=1
 * check: holds -DNOTARIES=15 -DOLD=2
 * check: holds -DNOTARIES=12 -DOLD=2 -DBESIDE=0
 * check: holds -DNOTARIES=9 -DOLD=2 -DNODES=2 -DBESIDE=-1
 * check: holds -DNOTARIES=6 -DOLD=2 -DNODES=0 -DBESIDE=-1
 * check: holds -DNOTARIES=3 -DOLD=1 -DNODES=0 -DBESIDE=-1
 * check: noteIsSeen -DNOTARIES=3 -DOLD=1 -DNODES=0 -DBESIDE=-1 -DNO_SPARE
 * check: noteIsSeen -DNOTARIES=6 -DOLD=2 -DNODES=0 -DBESIDE=-1 -DONE_WITNESS
 * check: noteIsSeen -DNOTARIES=12 -DOLD=1 -DNO_SPARE
 * check: noteIsSeen -DNOTARIES=12 -DOLD=1 -DNO_COUNT
 * check: noteIsSeen -DNOTARIES=12 -DOLD=1 -DNO_SPREAD
 */
#include "promise.h"

#ifndef NODES
#define NODES 3
#endif
#ifndef BESIDE
#define BESIDE 1
#endif
#define ZONES 4
#define sum(a) (a[0] + a[1] + a[2] + a[3])
#define beyondAZone(a) (sum(a) - most(most(a[0], a[1]), most(a[2], a[3])))

#ifdef NO_SPARE
#define SPARE 0
#else
#define SPARE OLD
#endif
#ifdef NO_COUNT
#define manyEnough true
#else
#define manyEnough (sum(took) > NODES + SPARE)
#endif
#ifdef NO_SPREAD
#define spreadEnough true
#else
#define spreadEnough (BESIDE < 0 || beyondAZone(took) > BESIDE + SPARE)
#endif
#ifdef ONE_WITNESS
#define passesOver (sum(silent) <= NODES + OLD)
#else
#define passesOver (sum(silent) <= NODES || beyondAZone(silent) <= BESIDE)
#endif

byte took[ZONES], silent[ZONES], zone, placed, forgot;
bool seen;

mtype = { noteIsSeen }

init {
	do
	:: zone < ZONES - 1 -> zone++
	:: d_step { placed < NOTARIES -> placed++; silent[zone]++ }
	:: d_step { placed < NOTARIES -> placed++; took[zone]++; silent[zone]++ }
	:: d_step { placed < NOTARIES -> placed++; took[zone]++; seen = true }
	:: d_step { placed < NOTARIES && forgot < OLD -> placed++; took[zone]++; forgot++ }
	:: d_step { manyEnough && spreadEnough && passesOver -> promise(noteIsSeen, seen) }
	od unless { !passesOver }
}
