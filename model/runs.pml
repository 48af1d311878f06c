/*
 * When a node that has restarted may do without a voter's answer (rule 8).
 *
 * The node shares a group with others 0 and 1. It runs RUNS times, each time from its last disk or from an image, which
 * may have been taken at any moment, and may be swapped for the newer disk again. A stop names any others as witnesses.
 * Other 1 may be wiped, and other 2, who is only a witness, may come back from an image that was taken while it ran.
 * Probation itself is taken as given: it makes up for all that was forgotten.
 *
 * check: holds
 * check: holds -DOTHERS=2
 * check: nothingForgotten -DNO_GROUP_RECORD
 * check: nothingForgotten -DNO_GROUP_CHECK
 * check: nothingForgotten -DNO_SHOW_FIRST
 * check: nothingForgotten -DNO_MAJORITY -DOTHERS=2
 * check: nothingForgotten -DNO_HALF -DOTHERS=2
 * check: nothingForgotten -DNO_FIRSTHAND
 * check: nothingForgotten -DNO_DOUBT_KEPT
 * check: nothingForgotten -DNO_ALL_FIRSTHAND
 * check: nothingForgotten -DNO_SAME_WITNESSES
 */
#include "promise.h"

#ifndef OTHERS
#define OTHERS 3
#endif
#ifndef RUNS
#define RUNS 4
#endif
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define self (1 << current)

typedef Disk {
	byte past;     /* the runs that have written to it */
	byte knows;    /* those whose promises it has, or has made up for */
	byte witnesses /* of its clean stop, or none */
}
Disk disk, image;
byte current, promised;
bool up, settled, overtaken;
byte named, recorded, confirming; /* sets of others, for this run */

byte lastRun[OTHERS];
bool wiped, rolledBack, secondhand;

mtype = { nothingForgotten }
hidden byte swap;

#define there(n) (n < OTHERS && !(n == 1 && wiped))

#ifdef NO_GROUP_RECORD
#define groupHasRecorded true
#else
#define groupHasRecorded (has(recorded, 0) && has(recorded, 1))
#endif
#ifdef NO_GROUP_CHECK
#define groupAgrees true
#else
#define groupAgrees (has(recorded, 0) || has(recorded, 1))
#endif
#define clean (named != 0 && !overtaken)
#define half (2 * count(confirming) >= count(named))
#ifdef NO_MAJORITY
#define proven (clean && half)
#else
#define proven (clean && 2 * count(confirming) > count(named))
#endif
#ifdef NO_HALF
#define uncontested clean
#else
#define uncontested (clean && half)
#endif
#ifdef NO_FIRSTHAND
#define firsthand(n) true
#else
#define firsthand(n) (n != 2 || !secondhand)
#endif
#if defined(NO_DOUBT_KEPT)
#define mayStayClean true
#elif defined(NO_ALL_FIRSTHAND)
#define mayStayClean clean
#else
#define mayStayClean (clean && (recorded & named) == confirming)
#endif
#ifdef NO_SAME_WITNESSES
#define mayNameOthers (settled || uncontested)
#else
#define mayNameOthers (settled || proven)
#endif

inline takePart() { settled = true; promised = promised | self; disk.knows = promised }

inline skipProbation() { promise(nothingForgotten, (promised & ~disk.knows) == 0); takePart() }

inline end() { up = false; settled = false; overtaken = false; named = 0; recorded = 0; confirming = 0 }

/* A visit whose answer is lost changes nothing, since a run asks to be recorded only in the place of one that it has seen. */
#define VISIT(n) \
	:: d_step { up && there(n) && !has(recorded, n) -> \
		overtaken = overtaken || !has(disk.past, lastRun[n]); \
		confirming = confirming | (firsthand(n) -> named & 1 << n : 0); \
		recorded = recorded | 1 << n; lastRun[n] = current; secondhand = secondhand && n != 2 }

#define STOP(set) \
	:: d_step { up && set < 1 << OTHERS && mayNameOthers -> disk.witnesses = set; end() }

active proctype node() {
	d_step { up = true; disk.past = 1; image.past = 1; takePart() }
	do
	VISIT(0) VISIT(1)
#if OTHERS > 2
	VISIT(2)
	:: d_step { !rolledBack -> rolledBack = true; secondhand = true; lastRun[2] = 0 }
#endif
#ifdef NO_SHOW_FIRST
	:: d_step { up -> lastRun[0] = current }
#endif
	:: d_step { !wiped -> wiped = true }

	:: d_step { up && !settled && !wiped && groupHasRecorded -> takePart() }
	:: d_step { up && !settled && proven && groupAgrees -> skipProbation() }
	:: d_step { up && !settled && wiped && uncontested && has(recorded, 0) -> skipProbation() }

	STOP(1) STOP(2) STOP(3) STOP(4) STOP(5) STOP(6) STOP(7)
	:: d_step { up && mayStayClean -> disk.witnesses = named; end() }
	:: d_step { up -> end() }

	:: d_step { image.past = disk.past; image.knows = disk.knows; image.witnesses = disk.witnesses }
	:: d_step { !up ->
		swap = disk.past; disk.past = image.past; image.past = swap;
		swap = disk.knows; disk.knows = image.knows; image.knows = swap;
		swap = disk.witnesses; disk.witnesses = image.witnesses; image.witnesses = swap }
	:: d_step { !up && current < RUNS - 1 ->
		up = true; current++; disk.past = disk.past | self; named = disk.witnesses; disk.witnesses = 0 }
	od
}
