/*
 * When a node that has restarted may do without a voter's answer (rule 8).
 *
 * The node shares a group with others 0 and 1; with REPLACE, 2 may take the place of 1. It runs RUNS times, each time from
 * its last disk or from an image, which may have been taken at any moment, and may be swapped for the newer disk again. A stop
 * names any others as witnesses. Other 0 may be wiped. One other may come back from an image that was taken while it ran,
 * and then restart cleanly; or, if no disk is wiped, from an image of a clean stop.
 * Any other may restart and have its own start proven, but for the run from that image of a clean stop: most of its
 * witnesses know of the run that it has forgotten. It learns so at any moment, and its next run is proven again.
 * Probation itself is taken as given: it makes up for all that was forgotten.
 *
 * check: holds
 * check: holds -DOTHERS=2
 * check: holds -DREPLACE -DRUNS=3
 * check: nothingForgotten -DNO_GROUP_RECORD
 * check: nothingForgotten -DNO_GROUP_CHECK
 * check: nothingForgotten -DNO_OWN_VOTERS -DREPLACE -DRUNS=3
 * check: nothingForgotten -DNO_SHOW_FIRST -DRUNS=3
 * check: nothingForgotten -DNO_MAJORITY -DOTHERS=2
 * check: nothingForgotten -DNO_UNCONTESTED
 * check: nothingForgotten -DNO_UNBROKEN -DRUNS=3
 * check: nothingForgotten -DNO_FIRSTHAND
 * check: nothingForgotten -DNO_DOUBT_KEPT
 * check: nothingForgotten -DNO_ALL_FIRSTHAND
 * check: nothingForgotten -DNO_SAME_PRESENT
 * check: nothingForgotten -DNO_SAME_WITNESSES
 * check: nothingForgotten -DNO_FELLOW_FIRSTHAND -DRUNS=3
 * check: nothingForgotten -DNO_FELLOW_PROOF -DRUNS=3
 * check: nothingForgotten -DNO_FIRST_RUN -DRUNS=3
 * check: nothingForgotten -DNO_FIRST_RUN_KEPT
 * check: nothingForgotten -DTWO_HIDDEN_RUNS -DRUNS=3
 * check: nothingForgotten -DWIPED_AND_TWO_IMAGES -DOTHERS=2
 */
#include "promise.h"

#ifndef OTHERS
#define OTHERS 3
#endif
#ifndef RUNS
#define RUNS 4
#endif
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define self (1 << current)
#define everyone ((1 << OTHERS) - 1)
#ifdef REPLACE
#define mayVote 7
#else
#define mayVote 3
#endif

typedef Disk {
	byte past;      /* the runs that have written to it */
	byte knows;     /* those whose promises it has, or has made up for */
	byte voters;    /* the other two, as it knows them */
	byte witnesses; /* of its clean stop, or none */
	byte present;   /* those who saw that stop, and have run ever since */
	byte barred     /* those whose first answer since that stop came from a run that was not proven */
}
Disk disk, image;
byte current, promised, voters = 3;
bool up, settled, overtaken;
byte named, present, recorded, firsthand, barred; /* sets of others, for this run */

byte lastRun[OTHERS];
byte secondhand; /* the others that have crashed since they last heard from the node */
byte unproven;   /* the other that runs from an image of a clean stop */
bool wiped, wentBack, wentBackCleanly;

mtype = { nothingForgotten }
hidden byte swap;

#define there(n) !(n == 0 && wiped)

#ifdef NO_GROUP_RECORD
#define groupHasRecorded true
#else
#define groupHasRecorded ((recorded & voters) == voters)
#endif
#if defined(NO_GROUP_CHECK)
#define mostAgree(set) true
#elif defined(NO_OWN_VOTERS)
#define mostAgree(set) (((set) & voters) != 0)
#else
#define mostAgree(set) (1 + count((set) & disk.voters & voters) > count((disk.voters | voters) & ~(set)))
#endif
#ifdef NO_UNBROKEN
#define vouching firsthand
#else
#define vouching (recorded & present)
#endif
#if defined(NO_FELLOW_FIRSTHAND)
#define standing (recorded & ~barred)
#elif defined(NO_FELLOW_PROOF)
#define standing firsthand
#elif defined(NO_FIRST_RUN)
#define standing (firsthand & ~unproven)
#else
#define standing (firsthand & ~barred)
#endif
#ifdef NO_FIRST_RUN_KEPT
#define stillBarred 0
#else
#define stillBarred barred
#endif
#ifdef TWO_HIDDEN_RUNS
#define foundOut(n) 0
#else
#define foundOut(n) (1 << n & mayVote)
#endif
#define clean (named != 0 && !overtaken)
#ifdef NO_MAJORITY
#define proven (clean && 2 * count(vouching & named) >= count(named))
#else
#define proven (clean && 2 * count(vouching & named) > count(named))
#endif
#ifdef NO_UNCONTESTED
#define uncontested clean
#else
#define uncontested (clean && 2 * count(firsthand & named) >= count(named)) /* of at most three: a majority, or one of two */
#endif
#ifdef NO_FIRSTHAND
#define doubted 0
#else
#define doubted secondhand
#endif
#if defined(NO_DOUBT_KEPT)
#define mayStayClean true
#elif defined(NO_ALL_FIRSTHAND)
#define mayStayClean clean
#else
#define mayStayClean (clean && recorded == firsthand)
#endif
#ifdef NO_SAME_PRESENT
#define stillPresent everyone
#else
#define stillPresent present
#endif
#ifdef NO_SAME_WITNESSES
#define mayNameOthers (settled || uncontested)
#else
#define mayNameOthers settled
#endif
#ifdef WIPED_AND_TWO_IMAGES
#define notBoth(fault) true
#else
#define notBoth(fault) !fault
#endif

inline takePart() { settled = true; promised = promised | self; disk.knows = promised; disk.voters = voters }

inline skipProbation() { promise(nothingForgotten, (promised & ~disk.knows) == 0); takePart() }

inline end() { up = false; settled = false; overtaken = false; named = 0; present = 0; recorded = 0; firsthand = 0; barred = 0 }

/* Between two runs of the node, since one that it has visited has said all that matters to that run. */
inline goBack(n) {
	wentBack = true; lastRun[n] = 0
	disk.present = disk.present & ~(1 << n); image.present = image.present & ~(1 << n)
}

/* A visit whose answer is lost changes nothing, since a run asks to be recorded only in the place of one that it has seen. */
#define OTHER(n) \
	:: d_step { up && there(n) && !has(recorded, n) -> \
		overtaken = overtaken || !has(disk.past, lastRun[n]); \
		firsthand = firsthand | (1 << n & ~doubted); \
		barred = barred | (1 << n & unproven & ~present); \
		recorded = recorded | 1 << n; lastRun[n] = current; secondhand = secondhand & ~(1 << n) } \
	:: d_step { !up && !wentBack -> goBack(n); secondhand = 1 << n } \
	:: d_step { !up && !wentBack && notBoth(wiped) -> goBack(n); wentBackCleanly = true; unproven = foundOut(n) } \
	:: d_step { has(unproven, n) -> unproven = 0; secondhand = (lastRun[n] == 0 -> 1 << n : 0) }

#define STOP(set) \
	:: d_step { up && set <= everyone && mayNameOthers -> disk.witnesses = set; disk.present = everyone; end() }

#define SWAP(field) swap = disk.field; disk.field = image.field; image.field = swap

active proctype node() {
	d_step { up = true; disk.past = 1; takePart(); image.past = 1; image.voters = voters }
	do
	OTHER(0) OTHER(1)
#if OTHERS > 2
	OTHER(2)
#endif
#ifdef REPLACE
	:: d_step { voters == 3 && !wiped -> voters = 5; disk.voters = (settled -> voters : disk.voters) }
#endif
#ifdef NO_SHOW_FIRST
	:: d_step { up -> lastRun[0] = current }
#endif
	:: d_step { !wiped && notBoth(wentBackCleanly) -> wiped = true }

	:: d_step { up && !settled && !wiped && groupHasRecorded -> takePart() }
	:: d_step { up && !settled && proven && mostAgree(vouching | standing) -> skipProbation() }
	:: d_step { up && !settled && wiped && uncontested && mostAgree(firsthand & ~1) -> skipProbation() }

	STOP(1) STOP(2) STOP(3) STOP(4) STOP(5) STOP(6) STOP(7)
	:: d_step { up && mayStayClean -> disk.witnesses = named; disk.present = stillPresent; disk.barred = stillBarred; end() }
	:: d_step { up -> end() }

	:: d_step { image.past = disk.past; image.knows = disk.knows; image.voters = disk.voters; image.witnesses = disk.witnesses
		image.present = disk.present; image.barred = disk.barred }
	:: d_step { !up -> SWAP(past); SWAP(knows); SWAP(voters); SWAP(witnesses); SWAP(present); SWAP(barred) }
	:: d_step { !up && current < RUNS - 1 ->
		up = true; current++; disk.past = disk.past | self
		named = disk.witnesses; present = disk.present; barred = disk.barred
		disk.witnesses = 0; disk.present = 0; disk.barred = 0 }
	od
}
