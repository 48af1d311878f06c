/*
 * A snapshot that is read from the replicas' own rows, with no leader's round and no notary, is never one that was removed, and
 * never absent once it was made.
 *
 * The log has three entries: the snapshot is made, voter 0 gives way to voter 3, and the snapshot is removed. The change of members is
 * really two, of which each keeps majorities overlapping; so it is committed here by majorities of both sets. Every replica takes and
 * applies entries at its own pace. Any disk may go back to before the removal, and such a replica is unsettled until it has all that was committed, which
 * recovery.pml and notary.pml check. The gateway asks the replicas one by one. What is committed after the read came does not matter.
 *
 * check: holds
 * check: staysRemoved -DNO_MAJORITY
 * check: staysRemoved -DNO_UNAPPLIED
 * check: staysRemoved -DNO_SAME_VOTERS
 * check: staysRemoved -DNO_SETTLING
 * check: staysMade -DBELIEVE_ABSENCE
 */
#include "promise.h"

#define MADE 1
#define MOVED 2
#define REMOVED 3
#define holds(a, b, c, entry) ((last[a] >= entry) + (last[b] >= entry) + (last[c] >= entry) >= 2)
#define mayCommit(entry) ((entry > MOVED || holds(0, 1, 2, entry)) && (entry < MOVED || holds(1, 2, 3, entry)))
#define moved (applied[_pid] >= MOVED)
#define isVoter (moved -> _pid != 0 : _pid != 3)

#ifdef NO_MAJORITY
#define NEEDED 1
#else
#define NEEDED 2
#endif
#ifdef NO_UNAPPLIED
#define nothingPending (applied[_pid] >= MOVED || last[_pid] < MOVED)
#else
#define nothingPending (applied[_pid] == last[_pid] || last[_pid] < MOVED)
#endif
#ifdef NO_SAME_VOTERS
#define among 0
#else
#define among moved
#endif
#ifdef NO_SETTLING
#define settled true
#else
#define settled (!wentBack || last[_pid] == REMOVED)
#endif

byte last[4], applied[4], committed;
byte vouched[2], absent;
bool reading;

mtype = { staysRemoved, staysMade }

active [4] proctype replica() {
	bool answered, wentBack;
	do
	:: d_step { !answered && last[_pid] <= committed && last[_pid] < REMOVED -> last[_pid]++ }
	:: d_step { !answered && applied[_pid] < last[_pid] && applied[_pid] < committed -> applied[_pid]++ }
	:: d_step { !answered && !wentBack && last[_pid] == REMOVED && applied[_pid] >= MADE -> wentBack = true; last[_pid] = MADE; applied[_pid] = MADE }
	:: d_step { reading && !answered && isVoter && settled && nothingPending -> answered = true;
		if
		:: applied[_pid] < MADE -> absent++
		:: applied[_pid] >= MADE && applied[_pid] < REMOVED -> vouched[among]++
		:: else
		fi;
		last[_pid] = 0; applied[_pid] = 0; wentBack = false }
	od
}

active proctype gateway() {
	do
	:: d_step { !reading && committed < REMOVED && mayCommit(committed + 1) -> committed++ }
	:: d_step { !reading -> reading = true }
	:: d_step { vouched[0] >= NEEDED || vouched[1] >= NEEDED -> promise(staysRemoved, committed < REMOVED) }
#ifdef BELIEVE_ABSENCE
	:: d_step { absent >= NEEDED -> promise(staysMade, committed < MADE) }
#endif
	od
}
