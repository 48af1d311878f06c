/*
 * Of the processes that run from one disk and its copies, at most one makes a new replica without a recovery (rule 8).
 *
 * Process 0 is the node's first run, and has the count of 0. Any process may claim the node, by having the root raise the count from
 * the one in its map. The root lists the replica at any moment. A process takes the root's map when it likes, and so may go by an old one.
 * A process that does recover tells the other voters of its start, which recovery.pml and notary.pml check.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: foundedOnce -DNO_STANDING_COUNT
 * check: foundedOnce -DNO_LISTED_AFTER
 * check: foundedOnce -DNO_CLAIM
 */
#include "promise.h"

#define CLAIMS 4
#define NONE 255

mtype = { foundedOnce, progress }

byte epoch = 1, count, listedAt, founders;

#ifdef NO_STANDING_COUNT
#define stands (claimed != NONE)
#else
#define stands (claimed == mapCount)
#endif
#ifdef NO_LISTED_AFTER
#define listedAfter (mapListedAt > 0)
#else
#define listedAfter (mapListedAt > claimedAt)
#endif

active [3] proctype process() {
	byte mapCount, mapListedAt, claimedAt, claimed = (_pid == 0 -> 0 : NONE);
	do
	:: d_step { mapCount = count; mapListedAt = listedAt }
	:: d_step { mapCount == count && epoch <= CLAIMS ->
		epoch++;
		claimedAt = (claimed == count -> claimedAt : epoch);
#ifndef NO_CLAIM
		count++;
#endif
		claimed = count }
	:: atomic { stands && listedAfter ->
		founders++;
		promise(foundedOnce, founders == 1);
#ifdef SHOW_PROGRESS
		promise(progress, _pid == 0);
#endif
		break }
	od
}

active proctype root() { d_step { epoch++; listedAt = epoch } }
