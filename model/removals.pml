/*
 * A replica that has restarted, and cannot recover, serves no snapshot whose removal is acknowledged.
 *
 * A removal is recorded on some of MACHINES, the replica is told of it in its memory, and then it is acknowledged. The replica's rows
 * never have it. At any moment the replica restarts, and asks the machines one by one. Two of them may forget.
 * With RENEWAL one that knows of its loss is silent until it is renewed, with what the others know. If all of those answer, and the removal
 * had been recorded before, it is then no longer one of the two.
 *
 * check: holds -DMACHINES=4
 * check: holds -DMACHINES=5
 * check: holds -DMACHINES=7
 * check: holds -DMACHINES=5 -DRENEWAL
 * check: staysRemoved -DMACHINES=5 -DRENEWAL -DNO_RENEWED_REMOVAL
 * check: staysRemoved -DMACHINES=5 -DNO_SPARE
 * check: staysRemoved -DMACHINES=5 -DNO_ORDER
 */
#include "promise.h"

#define CONFIRMERS (MACHINES <= 6 -> 3 : MACHINES / 2 + 1)
#ifdef NO_SPARE
#define RECORDERS (MACHINES - CONFIRMERS + 2)
#else
#define RECORDERS (MACHINES - CONFIRMERS + 3)
#endif
#ifdef NO_ORDER
#define mayTell true
#else
#define mayTell (recorded >= RECORDERS)
#endif

byte recorded, keeping, forgot, asked, answers;
bool told, warned;

mtype = { staysRemoved }

active [MACHINES] proctype machine() {
	bool heard, keeps, lost;
	do
	:: d_step { !heard -> heard = true; keeps = true; keeping++; recorded++ }
	:: d_step { keeps && forgot < 2 -> keeps = false; keeping--; forgot++ }
#ifdef RENEWAL
	:: d_step { keeps && forgot < 2 -> keeps = false; keeping--; forgot++; lost = true }
	:: d_step { lost && recorded >= RECORDERS ->
#ifndef NO_RENEWED_REMOVAL
		keeps = keeping > 0; keeping = keeping + keeps;
#endif
		lost = false; forgot-- }
#endif
	:: d_step { !lost && !has(asked, _pid) -> asked = asked | 1 << _pid; answers++; warned = warned || keeps }
	od
}

active proctype replica() {
	do
	:: d_step { mayTell && !told -> told = true; warned = true }
	:: d_step { warned = false; asked = 0; answers = 0 }
	:: d_step { answers >= CONFIRMERS && !warned -> promise(staysRemoved, !told || recorded < RECORDERS) }
	od
}
