/*
 * A replica applies entries before they are committed, and keeps their writes aside.
 *
 * Each term's leader keeps some of an earlier leader's log, with all that is committed, and adds entries of its own. A replica may be given
 * any leader's entries, in any order. Its machine's memory, its rows and each result stand for the log that they came from.
 * It promises that the rows are those of the committed log, and that a leader compares its result only with one for the very same log.
 *
 * check: holds
 * check: sameEntry -DNO_SAME_TERM
 * check: rowsAreCommitted -DNO_MATCH
 * check: rowsAreCommitted -DNO_REOPEN
 * check: sameEntry -DNO_SUMS_TERM
 */
#include "promise.h"

#define ENTRIES 3
#define TERMS 3

/* A log has two bits for each entry's term. */
#define upTo(log, n) ((log) & ((1 << 2 * (n)) - 1))
#define termAt(log, n) ((n) == 0 -> 1 : ((log) >> 2 * ((n) - 1)) & 3)
#define with(log, n, term) (upTo(log, (n) - 1) | (term) << 2 * ((n) - 1))
#define allOf(term) (21 * (term))

byte logs[TERMS + 1], term = 1, committed;
byte applied, rows, memory;
/* The entries after `applied`, up to `ahead`, have been applied ahead. */
byte ahead, aheadTerm[ENTRIES + 1], aheadRows[ENTRIES + 1];
byte i, t;

mtype = { rowsAreCommitted, sameEntry }

#define lastTerm (ahead > applied -> aheadTerm[ahead] : termAt(rows, applied))
#ifdef NO_SAME_TERM
#define follows(t) true
#else
#define follows(t) (t == lastTerm)
#endif
#ifdef NO_MATCH
#define matches true
#else
#define matches (aheadTerm[applied + 1] == termAt(logs[term], applied + 1))
#endif
#ifdef NO_SUMS_TERM
#define sumCounts(n) true
#else
#define sumCounts(n) (aheadTerm[n] == term)
#endif

active proctype replica() {
	logs[1] = allOf(1);
	do
	:: atomic { term < TERMS ->
		select (t : 1 .. term); select (i : committed .. ENTRIES);
		if
		:: upTo(logs[t], committed) == upTo(logs[term], committed) -> term++; logs[term] = upTo(logs[t], i) | allOf(term) >> 2 * i << 2 * i
		:: else
		fi }
	:: d_step { committed < ENTRIES -> committed++ }

	:: atomic { ahead < ENTRIES ->
		select (t : 1 .. term);
		if
		:: termAt(logs[t], ahead + 1) == t && follows(t) -> ahead++; memory = with(memory, ahead, t); aheadTerm[ahead] = t; aheadRows[ahead] = memory
		:: else
		fi }
	/* Its sum may reach any later leader. */
	:: d_step { ahead > applied && sumCounts(ahead) -> promise(sameEntry, aheadRows[ahead] == upTo(logs[term], ahead)) }

	:: d_step { applied < committed && ahead > applied && matches ->
		applied++; rows = aheadRows[applied]; promise(rowsAreCommitted, rows == upTo(logs[term], applied)) }
	:: d_step { applied < committed && ahead > applied && !matches ->
#ifndef NO_REOPEN
		memory = rows;
#endif
		ahead = applied }
	:: d_step { applied < committed && ahead == applied ->
		applied++; ahead++; memory = memory | termAt(logs[term], applied) << 2 * (applied - 1); rows = memory;
		promise(rowsAreCommitted, rows == upTo(logs[term], applied)) }
	od
}
