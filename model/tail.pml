/*
 * What a survivor keeps of its log's tail, beyond what it knows to be committed.
 *
 * Each entry is known by its term. The committed log is any of LENGTH entries, and its last is noted. The survivor shares a beginning with it.
 * It may go on with entries that were never committed: of a leader that was replaced, or of a later one, which had all that was committed.
 * era.pml has the rest of a recovery, with a log of one entry.
 *
 * check: holds
 * check: notedIsKept -DNO_EARLIER_TERM
 * check: onlyCommittedIsKept -DNO_SAME_TERM
 */
#include "promise.h"

#define LENGTH 4
#define TERMS 3

byte committed[LENGTH + 1], mine[LENGTH + 1];
byte noted, last, shared, keep, i, term;

mtype = { notedIsKept, onlyCommittedIsKept }

init {
	select (noted : 1 .. LENGTH);
	for (i : 1 .. noted) { select (term : most(committed[i - 1], 1) .. TERMS); committed[i] = term }
	select (shared : 0 .. noted);
	select (last : shared .. LENGTH);
	for (i : 1 .. last) {
		if
		:: i <= shared -> mine[i] = committed[i]
		:: else ->
			select (term : most(mine[i - 1], 1) .. TERMS); mine[i] = term;
			/* Logs that have an entry in common have all before it, and a later leader lacks nothing. */
			shared == noted || term != committed[i] && term < committed[noted]
		fi
	}

	i = (noted < last -> noted : last);
#if defined(NO_SAME_TERM)
	keep = i;
#elif defined(NO_EARLIER_TERM)
	keep = (mine[last] == committed[noted] -> i : 0);
#else
	do
	:: i > 0 && mine[i] != committed[noted] -> i--
	:: else -> break
	od;
	keep = i;
#endif
	promise(onlyCommittedIsKept, keep <= shared);
	promise(notedIsKept, shared < noted || keep == noted)
}
