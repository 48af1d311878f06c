/*
 * Raft, when voters come back with older images of their disks, or with none (rule 8).
 *
 * Each voter in the set LOSERS may be rolled back once, and may be emptied, as it is once it has been found out. With
 * CRASHES any of the first three crash too, and lose what they had not synced. With UNMOUNTED an emptied disk may return
 * intact. An entry is a bit, and later entries are higher bits, so a log is a set and the newer of two logs is the larger
 * number. ROLLED, EMPTIED and CRASHERS narrow those sets, without which five voters and a crash are too many states.
 * With DISCARDS a voter that has no room loses what it had not synced in place of a crash, and goes on without recovery.
 * A request and its response are one step, which may come at any time or never.
 *
 * check: holds
 * check: holds -DCRASHES=2 -DLOSERS=1
 * check: holds -DCRASHES=2 -DLOSERS=2
 * check: holds -DCRASHES=1 -DLOSERS=2 -DUNMOUNTED
 * check: holds -DDISCARDS -DCRASHES=2 -DLOSERS=1
 * check: holds -DDISCARDS -DCRASHES=2 -DLOSERS=2
 * check: holds -DLENDING
 * check: holds -DLENDING -DCRASHES=2 -DLOSERS=1
 * check: holds -DLENDING -DCRASHES=2 -DLOSERS=2
 * check: holds -DVOTERS=5 -DLOSERS=3
 * check: holds -DVOTERS=5 -DLOSERS=5
 * check: holds -DVOTERS=5 -DCRASHES=1 -DCRASHERS=4 -DROLLED=0 -DEMPTIED=3
 * check: nothingLost -DCRASHES=1 -DLOSERS=3
 * check: nothingLost -DNO_SECOND_ROUND -DVOTERS=5 -DLOSERS=3
 * check: nothingLost -DNO_FIRST_ANSWERS -DVOTERS=5 -DLOSERS=3
 * check: nothingLost -DNO_KNOWN_LOSS
 * check: oneLeader -DNO_SILENT_VOTER
 * check: nothingLost -DNO_SILENT_CANDIDATE
 * check: nothingLost -DNO_SILENT_FOLLOWER
 * check: nothingLost -DNO_NONCE
 * check: nothingLost -DNO_TERM
 * check: oneLeader -DNO_SPENT_VOTE
 * check: nothingLost -DNO_FLOOR_FOR_VOTES
 * check: nothingLost -DNO_FLOOR_FOR_CAMPAIGNS
 * check: nothingLost -DNO_UNSYNCED_TOLD
 * check: nothingLost -DNO_NEW_ENTRY
 * check: nothingLost -DNO_COMMIT -DVOTERS=5
 */
#include "promise.h"

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
#ifndef LOSERS
#define LOSERS 1
#endif
#ifndef ROLLED
#define ROLLED LOSERS
#endif
#ifndef EMPTIED
#define EMPTIED LOSERS
#endif
#ifndef CRASHERS
#define CRASHERS 7
#endif
#if VOTERS == 3 && CRASHES == 0
#define TERMS 3
#else
#define TERMS 2
#define LED /* The search starts with voter 1 leading term 1, and with the images taken. */
#endif
#define ALL ((1 << VOTERS) - 1)
#define CANDIDATES 3 /* the others only vote and follow */
#define MAJORITY (VOTERS / 2 + 1)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* A term has two entries at most. */
#define first(t) (1 << (2 * (t) - 2))
#define second(t) (2 * first(t))
#define through(entry) (2 * (entry) - 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define within(a, b) (((a) & ~(b)) == 0)

typedef Voter {
	byte term;
	bool voted;
	byte log;

	byte role;
	byte backers[2]; /* a candidate's votes; or who has acknowledged each of a leader's entries */
	byte pleaders;   /* on a leader: those for whom its last entry will vouch */
	byte confirmed;  /* with NO_COMMIT: who has answered a heartbeat since the plea */

	bool recovering;
	byte floor;
	byte known;                       /* those that it knows to have lost their disks */
	byte heard, toldTerm, toldLog;    /* in this round */
	byte before, firstTerm, firstLog  /* the same of the last round that was complete */
}
Voter v[VOTERS];
#define me v[self]

byte imageTerm, imageLog;
bool imageVoted, imaged;
byte rolledBack, emptied, returned, crashes;

byte committed[TERMS+1]; /* the entries that were committed in each term or earlier */
byte elected[TERMS+1];   /* the log with which each term's leader began */

mtype = { oneLeader, nothingLost }
hidden byte i, t;

#define slot(n) (v[n].log & second(v[n].term) -> 1 : 0)
/* A leader sends its entries before it has synced them. */
#define synced(n) (v[n].role != LEADER || has(v[n].backers[1], n) -> v[n].log : \
	v[n].log & (has(v[n].backers[0], n) -> second(v[n].term) - 1 : first(v[n].term) - 1))

#ifdef NO_SILENT_VOTER
#define silentVoter false
#else
#define silentVoter me.recovering
#endif
#ifdef NO_SILENT_CANDIDATE
#define silentCandidate false
#else
#define silentCandidate me.recovering
#endif
#ifdef NO_SILENT_FOLLOWER
#define silentFollower false
#else
#define silentFollower me.recovering
#endif
#ifdef NO_FLOOR_FOR_VOTES
#define voteFloor 0
#else
#define voteFloor me.floor
#endif
#ifdef NO_FLOOR_FOR_CAMPAIGNS
#define campaignFloor 0
#else
#define campaignFloor me.floor
#endif
#ifdef NO_KNOWN_LOSS
#define seemsLost(n) (me.known == 0)
#else
#define seemsLost(n) has(emptied, n)
#endif
#ifdef NO_SECOND_ROUND
#define twice true
#else
#define twice (me.before == witnesses)
#endif
#ifdef NO_FIRST_ANSWERS
#define ofBoth(first, second) (second)
#else
#define ofBoth(first, second) most(first, second)
#endif
#ifdef NO_UNSYNCED_TOLD
#define told(n) synced(n)
#else
#define told(n) v[n].log
#endif
#ifdef NO_NONCE
#define asking (me.recovering || self == 0 && rolledBack == 0)
#else
#define asking (me.recovering || me.floor != 0)
#endif

inline follow(newTerm) {
	if
	:: newTerm > me.term -> me.term = newTerm; me.voted = false
	:: else
	fi;
	me.role = FOLLOWER; me.backers[0] = 0; me.backers[1] = 0; me.pleaders = 0; me.confirmed = 0
}

inline beginRound() {
#ifndef NO_NONCE
	me.heard = 0; me.toldTerm = 0; me.toldLog = 0;
#endif
	skip
}

inline forgetRounds() { beginRound(); me.before = 0; me.firstTerm = 0; me.firstLog = 0 }

inline dropFloorIfReached() {
	if
	:: !me.recovering && me.log >= me.floor -> me.floor = 0; me.known = 0; forgetRounds()
	:: else
	fi
}

inline restart() {
	follow(0);
	me.recovering = true; me.floor = 0; me.known = 0; forgetRounds();
	for (i : 0 .. CANDIDATES - 1) { v[i].pleaders = v[i].pleaders & ~(1 << self) }
	skip
}

inline endRecovery(newTerm, newFloor) {
#ifndef NO_TERM
	follow(newTerm);
#endif
#ifndef NO_SPENT_VOTE
	me.voted = true;
#endif
	me.recovering = false; me.floor = newFloor
}

#define witnesses (ALL & ~(1 << self) & ~me.known)

/* Two complete rounds in a row end the recovery, or replace the floor. */
inline endRound() {
	me.firstTerm = ofBoth(me.firstTerm, me.toldTerm); me.firstLog = ofBoth(me.firstLog, me.toldLog);
	if
	:: twice && me.recovering -> endRecovery(me.firstTerm, me.firstLog)
	:: twice && !me.recovering -> me.floor = me.firstLog
	:: else
	fi;
	me.before = witnesses; me.firstLog = me.toldLog; me.firstTerm = (me.recovering -> me.toldTerm : 0);
	beginRound();
	dropFloorIfReached()
}

/* What is no newer than its own changes nothing, and is not kept. */
inline hear(n) {
	me.heard = me.heard | 1 << n;
	me.toldLog = (told(n) > me.log -> most(me.toldLog, told(n)) : me.toldLog);
	me.toldTerm = (me.recovering && v[n].term > me.term -> most(me.toldTerm, v[n].term) : me.toldTerm)
}

/* Every leader began with all that is ever committed in earlier terms. */
inline checkLeaders() {
	for (t : 1 .. TERMS) {
		promise(nothingLost, elected[t] == 0 || within(committed[t - 1], elected[t]))
	}
	skip /* A loop may not end a d_step. */
}

inline countVotes(n) {
	if
	:: count(v[n].backers[0]) >= MAJORITY ->
		promise(oneLeader, elected[v[n].term] == 0);
		v[n].role = LEADER; v[n].backers[0] = 0;
		v[n].log = v[n].log | first(v[n].term);
		elected[v[n].term] = v[n].log;
		checkLeaders()
	:: else
	fi
}

/* This voter acknowledges all of leader n's log. */
inline acknowledge(n) {
	for (i : 0 .. slot(n)) {
		v[n].backers[i] = v[n].backers[i] | 1 << self;
		if
		:: count(v[n].backers[i]) >= MAJORITY ->
			for (t : v[n].term .. TERMS) { committed[t] = committed[t] | v[n].log & through(first(v[n].term) << i) }
		:: else
		fi
	}
	checkLeaders()
}

#define inRecovery ((v[0].recovering | v[1].recovering << 1 | v[2].recovering << 2) & ~emptied)
#define leads(n) (v[n].role == LEADER && v[n].term >= me.term)
#ifdef NO_COMMIT
#define vouches(n) (has(v[n].pleaders, self) && count(v[n].confirmed) >= MAJORITY)
#else
#define vouches(n) (has(v[n].pleaders, self) && count(v[n].backers[slot(n)]) >= MAJORITY)
#endif

/* What this voter may do with candidate or leader n. */
#define MEET(n) \
	:: d_step { n != self && v[n].role == CANDIDATE && !silentVoter && \
			(v[n].term > me.term || v[n].term == me.term && !me.voted) && v[n].log >= most(me.log, voteFloor) -> \
		follow(v[n].term); me.voted = true; \
		v[n].backers[0] = v[n].backers[0] | 1 << self; countVotes(n) } \
	:: d_step { n != self && leads(n) && !silentFollower -> \
		follow(v[n].term); me.log = v[n].log; dropFloorIfReached(); acknowledge(n) } \
	:: d_step { n != self && v[n].confirmed != 0 && leads(n) && !silentFollower -> \
		follow(v[n].term); v[n].confirmed = v[n].confirmed | 1 << self } \
	:: d_step { me.recovering && vouches(n) -> endRecovery(v[n].term, v[n].log); v[n].pleaders = v[n].pleaders & ~(1 << self); dropFloorIfReached() }

/*
 * Voter n answers a probe, even if it is recovering itself; or it is found to have lost its disk.
 * Voters 3 and 4 lose nothing, so their answers only grow. They answer first in each round, which is the worst case.
 */
#define ASK(n) \
	:: d_step { n != self && asking && !has(me.heard | emptied, n) && (VOTERS == 3 || me.heard != 0) -> hear(n) } \
	:: d_step { n != self && asking && !has(me.known, n) && seemsLost(n) -> me.known = me.known | 1 << n }

/* Below its floor, this voter takes what follows its log in voter n's, and acknowledges nothing. Voter n may have stopped. */
#define surplus(n) (v[n].log & ~me.log)
#define BORROW(n) \
	:: d_step { !me.recovering && me.log < me.floor && !has(emptied, n) && within(me.log, v[n].log) && \
			(surplus(n) & ~(surplus(n) - 1)) > me.log && v[n].log < first(me.term + 1) -> \
		follow(me.term); me.log = v[n].log; dropFloorIfReached() }

proctype voter(byte self) {
	do
	MEET(0) MEET(1) MEET(2)
	ASK(0) ASK(1) ASK(2)
#ifdef LENDING
	BORROW(0) BORROW(1) BORROW(2)
#endif
#if VOTERS == 5
	:: d_step { asking && me.heard == 0 -> hear(3); hear(4) }
#endif
	:: d_step { (me.recovering || me.floor != 0) && within(witnesses, me.heard) -> endRound() }

	/* Voters 1 and 2 are alike, so voter 1 may be the first of them to act. */
	:: d_step { self < CANDIDATES && (self != 2 || v[1].term > 0 || has(emptied, 1)) && me.term < TERMS && !silentCandidate && me.log >= campaignFloor ->
		follow(me.term + 1); me.role = CANDIDATE; me.voted = true; me.backers[0] = 1 << self }
	:: d_step { me.role == LEADER -> acknowledge(self) }
	:: d_step { me.role == LEADER && me.term < TERMS && me.pleaders == 0 -> me.log = me.log | second(me.term) }

	/* A leader hears the pleas. The last term has one entry only, as no later leader could lack a second. */
	:: d_step { me.role == LEADER && me.term < TERMS && inRecovery != 0 && me.pleaders == 0 ->
#if defined(NO_COMMIT)
		me.pleaders = inRecovery; me.confirmed = 1 << self
#elif defined(NO_NEW_ENTRY)
		me.pleaders = inRecovery
#else
		if
		:: slot(self) == 0 -> me.pleaders = inRecovery; me.log = me.log | second(me.term)
		:: else
		fi
#endif
	}

#ifndef LED
	:: d_step { self == 0 && !imaged && rolledBack == 0 -> imaged = true; imageTerm = me.term; imageVoted = me.voted; imageLog = synced(0) }
#endif
	:: d_step { has(ROLLED & ~rolledBack, self) ->
		restart(); me.term = imageTerm; me.voted = imageVoted; me.log = imageLog; rolledBack = rolledBack | 1 << self;
#ifndef LED
		imaged = false; imageTerm = 0; imageVoted = false; imageLog = 0
#endif
	}
#ifdef DISCARDS
	:: d_step { has(CRASHERS, self) && crashes < CRASHES -> crashes++; me.log = synced(self); follow(0) }
#else
	:: d_step { has(CRASHERS, self) && crashes < CRASHES -> crashes++; me.log = synced(self); restart() }
#endif
	:: d_step { has(EMPTIED & ~returned, self) -> me.log = synced(self); restart(); emptied = emptied | 1 << self;
#ifndef UNMOUNTED
		me.term = 0; me.voted = false; me.log = 0; rolledBack = rolledBack | 1 << self
#endif
	};
#ifdef UNMOUNTED
		d_step { emptied = emptied & ~(1 << self); returned = returned | 1 << self }
#else
		false
#endif
	od
}

init {
	atomic {
#ifdef LED
		d_step {
			for (i : 0 .. VOTERS - 1) { v[i].term = 1; v[i].voted = true; v[i].log = first(1) }
			v[1].role = LEADER; v[1].backers[0] = (1 << VOTERS) - 1;
			elected[1] = first(1); committed[1] = first(1); committed[2] = first(1);
			imageTerm = 1; imageVoted = true; imageLog = first(1)
		}
#endif
		run voter(0); run voter(1); run voter(2);
#if VOTERS == 5
		run voter(3); run voter(4)
#endif
	}
}
