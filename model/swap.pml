/*
 * Raft, while voter 3 takes the place of voter 2. Both are in one zone, and 0 and 1 have a zone each.
 *
 * A change of members takes effect where it is applied, which may be long after it is committed. The two first share a vote. Then either
 * is removed, or they part, after which any of the four may be. An entry is a bit, as in recovery.pml, and a term has ROOM of them.
 * A request and its response are one step, which may come at any time or never.
 *
 * check: holds
 * check: zoneBorne -DNO_SHARED_VOTE
 * check: nothingLost -DNO_BOTH_AGREE
 * check: nothingLost -DNO_PARTING
 * check: nothingLost -DNO_STEP_DOWN
 */
#include "promise.h"

#define TERMS 2 /* The last only has an election, since no later leader could lack its entries. */
#define ROOM 4

/* Members are a set of voters, and a bit for the shared vote. */
#define OLD 7
#define NEW 11
#define FOUR 15
#define SHARED 31

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define majority(set, of) (2 * count((set) & (of)) > count(of))
#if defined(NO_SHARED_VOTE)
#define sharing(set) majority(set, FOUR)
#elif defined(NO_BOTH_AGREE)
#define sharing(set) majority(set, NEW)
#else
#define sharing(set) (majority(set, OLD) && majority(set, NEW))
#endif
#define decides(set, members) (members == SHARED -> sharing(set) : majority(set, members))
#define first(term) (ROOM * ((term) - 1) + 1)
#define through(entry) ((2 << (entry)) - 1)

typedef Voter {
	byte term, role, votes;
	short log;
	byte last, commit, applied; /* entries, by their bits' numbers */
	byte members = OLD;
	byte match[4]
}
Voter v[4];
#define me v[self]

byte change[TERMS * ROOM + 1]; /* the members that an entry makes, or 0 */
short committed[TERMS + 1], elected[TERMS + 1];

mtype = { oneLeader, nothingLost, zoneBorne }
hidden byte i, t, holders;

inline follow(newTerm) {
	me.term = newTerm; me.role = FOLLOWER; me.votes = 0;
	me.match[0] = 0; me.match[1] = 0; me.match[2] = 0; me.match[3] = 0
}

inline append(n, entry, members) { v[n].last = entry; v[n].log = v[n].log | 1 << v[n].last; v[n].match[n] = v[n].last; change[v[n].last] = members }

inline checkLeaders() {
	for (t : 1 .. TERMS) { promise(nothingLost, elected[t] == 0 || (committed[t - 1] & ~elected[t]) == 0) }
	skip
}

inline advance(n, by) {
	for (i : first(v[n].term) .. v[n].last) {
		holders = (v[n].match[0] >= i) | (v[n].match[1] >= i) << 1 | (v[n].match[2] >= i) << 2 | (v[n].match[3] >= i) << 3;
		v[n].commit = (decides(holders, by) -> most(v[n].commit, i) : v[n].commit)
	}
	for (t : v[n].term .. TERMS) { committed[t] = committed[t] | v[n].log & through(v[n].commit) }
	checkLeaders()
}

#define MEET(n) \
	:: d_step { v[n].role == CANDIDATE && has(v[n].members, self) && v[n].term > me.term && v[n].log >= me.log -> \
		follow(v[n].term); v[n].votes = v[n].votes | 1 << self } \
	:: d_step { n != self && v[n].role == LEADER && v[n].term < TERMS && v[n].term >= me.term -> \
		follow(v[n].term); me.log = v[n].log; me.last = v[n].last; me.commit = most(me.commit, v[n].commit); \
		v[n].match[self] = me.last; advance(n, v[n].members) }

#define hasRoom (me.role == LEADER && me.last + 1 < first(me.term + 1))
#define PROPOSE(from, to) :: d_step { hasRoom && me.applied == me.last && me.members == from -> append(self, me.last + 1, to) }

proctype voter(byte self) {
	do
	MEET(0) MEET(1) MEET(2) MEET(3)
	:: d_step { me.term < TERMS && has(me.members, self) && me.applied == me.commit -> follow(me.term + 1); me.role = CANDIDATE; me.votes = 1 << self }
	:: d_step { me.role == CANDIDATE && decides(me.votes, me.members) ->
		promise(oneLeader, elected[me.term] == 0);
		me.role = LEADER; me.votes = 0; append(self, first(me.term), 0); elected[me.term] = me.log; checkLeaders() }
	:: d_step { hasRoom && change[me.last] != 0 -> append(self, me.last + 1, 0) }
	PROPOSE(OLD, SHARED) PROPOSE(SHARED, NEW) PROPOSE(SHARED, OLD) PROPOSE(SHARED, FOUR)
	PROPOSE(FOUR, OLD) PROPOSE(FOUR, NEW) PROPOSE(FOUR, FOUR - 1)
#ifdef NO_PARTING
	PROPOSE(SHARED, FOUR - 1)
#endif
	:: d_step { me.applied < me.commit ->
		do
		:: me.applied++; if :: has(me.log, me.applied) -> break :: else fi
		od;
		/* The library leaves a shared vote only for the new members, by which a leader would count at once. */
		if
		:: me.role == LEADER && me.members == SHARED && change[me.applied] != 0 && change[me.applied] != NEW ->
#ifdef NO_STEP_DOWN
			advance(self, NEW)
#else
			follow(me.term)
#endif
		:: else
		fi;
		me.members = (change[me.applied] != 0 -> change[me.applied] : me.members);
		promise(zoneBorne, me.members != SHARED || sharing(3) && sharing(13) && sharing(14));
		if
		:: !has(me.members, self) -> follow(me.term)
		:: has(me.members, self) && me.role == LEADER -> advance(self, me.members)
		:: else
		fi }
	od
}

init { atomic { run voter(0); run voter(1); run voter(2); run voter(3) } }
