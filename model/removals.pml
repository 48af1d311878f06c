/*
 * A replica that is read without its majority serves no snapshot whose removal was acknowledged before the read came.
 *
 * A removal is recorded on some of MACHINES, the replica is told of it in its memory, and then it is acknowledged. The replica's rows
 * never have it. It may restart at any moment, and unless NO_COPY a copy of its disk may be told in its place.
 * For each read it asks the machines one by one. Two of them may forget.
 * A machine keeps the snapshot's name only in memory. Once that is gone it still has the index, and its answer then does not count.
 * With EARLIER_ROUND a read may go by questions from before it came, and with TRUST a replica that has not restarted asks none.
 * Build 120cca21 does both, and may be in the cluster. It is right if it has no copy, and the record comes before the telling.
 * With RENEWAL one that knows of its loss is silent until it is renewed, with what the others know. If all of those answer, and the removal
 * had been recorded before, it is then no longer one of the two.
 *
 * check: holds -DMACHINES=4
 * check: holds -DMACHINES=5
 * check: holds -DMACHINES=7
 * check: holds -DMACHINES=5 -DRENEWAL
 * check: staysRemoved -DMACHINES=5 -DRENEWAL -DNO_RENEWED_REMOVAL
 * check: staysRemoved -DMACHINES=5 -DNO_SPARE
 * check: staysRemoved -DMACHINES=5 -DNO_UNNAMED_INDEX
 * check: staysRemoved -DMACHINES=5 -DTRUST
 * check: staysRemoved -DMACHINES=5 -DEARLIER_ROUND
 * check: holds -DMACHINES=5 -DTRUST -DEARLIER_ROUND -DNO_COPY
 * check: staysRemoved -DMACHINES=5 -DTRUST -DEARLIER_ROUND -DNO_COPY -DNO_ORDER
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
#ifdef TRUST
#define confirmed (!restarted || answers >= CONFIRMERS && !warned)
#else
#define confirmed (answers >= CONFIRMERS && !warned)
#endif
#ifdef NO_UNNAMED_INDEX
#define counts true
#else
#define counts (named || !keeps)
#endif

byte recorded, keeping, forgot, asked, answers;
bool told, restarted;
bool remembers, warned; /* the replica knows of the removal by the telling, or by an answer */
bool due;               /* the removal was acknowledged before the read came */

mtype = { staysRemoved }

active [MACHINES] proctype machine() {
	bool heard, keeps, lost, named;
	do
	:: d_step { !heard -> heard = true; keeps = true; named = true; keeping++; recorded++ }
	:: d_step { named -> named = false }
	:: d_step { keeps && forgot < 2 -> keeps = false; named = false; keeping--; forgot++ }
#ifdef RENEWAL
	:: d_step { keeps && forgot < 2 -> keeps = false; named = false; keeping--; forgot++; lost = true }
	:: d_step { lost && recorded >= RECORDERS ->
#ifndef NO_RENEWED_REMOVAL
		keeps = keeping > 0; keeping = keeping + keeps;
#endif
		lost = false; forgot-- }
#endif
	:: d_step { !lost && !has(asked, _pid) && counts -> asked = asked | 1 << _pid; answers++; warned = warned || named }
	od
}

inline beginRound() { warned = false; asked = 0; answers = 0 }

active proctype replica() {
	do
	:: d_step { mayTell && !told -> told = true; remembers = true }
#ifndef NO_COPY
	:: d_step { mayTell && !told -> told = true }
#endif
	:: d_step { restarted = true; remembers = false; beginRound() }
	/* A read comes. */
	:: d_step { due = told && recorded >= RECORDERS; beginRound() }
#ifdef EARLIER_ROUND
	:: d_step { due = told && recorded >= RECORDERS }
#endif
	:: d_step { confirmed && !remembers -> promise(staysRemoved, !due) }
	od
}
