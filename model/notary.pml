/*
 * Raft among three voters, when one that restarts passes over a silent voter on the word of notaries (rule 8).
 *
 * An election or a commit is decided on the promises of all three voters, or of two once the notaries have noted it.
 * Notes of two entries may overlap. A notary that answers after one write, and loses that one, is an old one.
 * A promise waits at its leader or candidate for as long as it likes, which stands for every delay on its way too.
 * Those of a set of notaries that note, and those that are asked, always meet, so each set is one notary here. With RENAME one entry names a new set,
 * and with UPGRADE there was none before it. With REMOVE that entry removes voter 2 instead.
 * Voter LOSER may be rolled back once, to an image of any moment; with
 * OLD_NOTARY a notary forgets all instead. With CRASHES any voter restarts on its own disk. Logs are as in recovery.pml.
 * A voter that hears all the others asks the notaries too, unless each of those has recovered and reached its floor. So where no voter
 * is passed over, two faults lose nothing: OTHER_LOSER is rolled back as well, or EMPTIED is known to have lost its disk, or with
 * EMPTIED_NOTARY the notary is, and counts as one that has noted nothing. With ENDED the era ends while all voters are stopped.
 * SECOND_LOSER may go back to the beginning. With VOTERS=5 two more only vote and follow, which is too slow to be listed here.
 *
 * All that is level 1. With SILENT=k the set is a strict one: the voters and two notaries, each a disk of its own. A decision needs k + 3
 * holders, be they voters that have promised or notaries that have noted, and a restart does without any k. Then two faults lose nothing,
 * whoever is silent. With ALWAYS_NOTED each set is again one notary, which stands for a sound holder that a restart meets (quorum.pml).
 * A search of either with SECOND_LOSER takes minutes, so journal/bug-old-voter-old-notary.md has those.
 * Two old disks from before a naming hear of it only from the former set, so a group is founded with one. With FINISH the former is of
 * level 1, and notes nothing that every voter has. But every disk has recorded the new level by then, so no voter is passed over on its word.
 * With UNNAMED there is no former set, and two are presumed: a restart asks both, since it cannot know which its group went by.
 * Both hold with the flags of their checks below, less the last. Those searches take minutes too.
 * With ROOT the group presumes no set, so until it holds its first naming it decides as a cluster of three does, and the promises are
 * about what it decides from then on. A restart that knows of no set asks every node in its map, and so meets the one that was named.
 * KNOWERS are the voters whose maps still have the fourth machine then. One is enough, since its answer makes the others wait for that map.
 * The search starts with voter 1 leading term 1, and its first entry on no other disk.
 *
 * check: holds -DLOSER=0
 * check: holds -DLOSER=1 -DTERMS=2
 * check: holds -DLOSER=0 -DTERMS=2 -DRENAME
 * check: holds -DLOSER=1 -DTERMS=2 -DRENAME
 * check: holds -DLOSER=0 -DTERMS=2 -DRENAME -DUPGRADE
 * check: holds -DLOSER=0 -DTERMS=2 -DREMOVE
 * check: holds -DLOSER=1 -DTERMS=2 -DREMOVE
 * check: holds -DOLD_NOTARY -DTERMS=2 -DCRASHES=1
 * check: holds -DLOSER=0 -DOTHER_LOSER=1 -DTERMS=2 -DNO_SILENCE
 * check: holds -DLOSER=0 -DOTHER_LOSER=2 -DTERMS=2 -DNO_SILENCE
 * check: holds -DLOSER=0 -DEMPTIED=1 -DTERMS=2 -DNO_SILENCE
 * check: holds -DLOSER=1 -DEMPTIED=0 -DTERMS=2 -DNO_SILENCE
 * check: holds -DEMPTIED=1 -DEMPTIED_NOTARY -DTERMS=2 -DNO_SILENCE -DCRASHES=1
 * check: holds -DENDED -DTERMS=2
 * check: holds -DSILENT=1 -DLOSER=0 -DOLD_NOTARY -DTERMS=2
 * check: holds -DSILENT=1 -DLOSER=0 -DEMPTIED_NOTARY -DTERMS=2
 * check: holds -DSILENT=1 -DLOSER=0 -DEMPTIED=1 -DTERMS=2
 * check: holds -DSILENT=0 -DLOSER=0 -DEMPTIED=2 -DTERMS=2
 * check: holds -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=1 -DTERMS=2 -DNO_SILENCE -DRENAME -DUPGRADE -DROOT -DKNOWERS=2
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=1 -DTERMS=2 -DNO_SILENCE -DRENAME -DUPGRADE -DROOT -DKNOWERS=0
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=1 -DTERMS=2 -DNO_SILENCE -DRENAME -DUPGRADE -DROOT -DKNOWERS=2 -DNO_GROWTH_TOLD
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=1 -DTERMS=2 -DNO_SILENCE -DRENAME -DUPGRADE -DROOT -DKNOWERS=7 -DNO_EVERY_NODE
 * check: neverGoesOn -DSILENT=1 -DLOSER=0 -DTERMS=2 -DSHOW_PROGRESS
 * check: nothingLost -DSILENT=1 -DLOSER=0 -DSECOND_LOSER=2 -DTERMS=2 -DALL_VOTERS_WILL_DO
 * check: nothingLost -DSILENT=1 -DLOSER=0 -DOLD_NOTARY -DTERMS=2 -DFAULTY=1
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=2 -DTERMS=2 -DRENAME -DUPGRADE
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DSECOND_LOSER=2 -DTERMS=2 -DRENAME -DFINISH -DNO_LEVEL_TOLD
 * check: nothingLost -DALWAYS_NOTED -DLOSER=0 -DOTHER_LOSER=1 -DTERMS=2 -DNO_SILENCE -DUNNAMED -DONLY_PRESUMED
 * check: nothingLost -DLOSER=0 -DOTHER_LOSER=1 -DTERMS=2 -DNO_SILENCE -DNO_ASKING
 * check: nothingLost -DLOSER=0 -DOTHER_LOSER=1 -DTERMS=2 -DNO_SILENCE -DNO_FLOOR_REACHED
 * check: nothingLost -DLOSER=0 -DEMPTIED=1 -DTERMS=2 -DNO_SILENCE -DNO_ASKING
 * check: endedEraStops -DENDED -DTERMS=2 -DNO_ASKING
 * check: nothingLost -DLOSER=0 -DOTHER_LOSER=2 -DTERMS=2
 * check: nothingLost -DOLD_NOTARY -DLOSER=0 -DTERMS=2
 * check: neverGoesOn -DLOSER=0 -DTERMS=2 -DSHOW_PROGRESS
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DNO_NOTED_COMMIT
 * check: oneLeader -DLOSER=0 -DTERMS=2 -DNO_NOTED_ELECTION
 * check: oneLeader -DLOSER=0 -DTERMS=2 -DNO_NOTED_TERM
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DNO_FENCE
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DNO_VOID
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DNO_REACH
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DRENAME -DNO_FORMER_SET
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DRENAME -DNO_NAMED_SET
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DRENAME -DNO_TOLD_STARTS
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DRENAME -DUPGRADE -DNO_FIRST_NAMING
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DREMOVE -DNO_STAYING
 * check: nothingLost -DLOSER=0 -DTERMS=2 -DREMOVE -DNO_TOLD_STARTS
 */
#include "promise.h"

#ifndef TERMS
#define TERMS 3
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
#ifndef LOSER
#define LOSER 9 /* nobody */
#endif
#ifndef OTHER_LOSER
#define OTHER_LOSER 9
#endif
#ifndef EMPTIED
#define EMPTIED 7 /* nobody */
#endif
#ifndef VOTERS
#define VOTERS 3
#endif
#define ALL ((1 << VOTERS) - 1)
#define MAJORITY (VOTERS / 2 + 1)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define first(t) (1 << (2 * (t) - 2))
#define second(t) (2 * first(t))
#define through(entry) (2 * (entry) - 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define within(a, b) (((a) & ~(b)) == 0)

typedef Voter {
	byte term;
	bool voted;
	byte log;
	bool applied;   /* it knows that the change is committed */
	byte starts[3]; /* the latest that it knows of each voter */

	byte role;
	byte backers[2]; /* a candidate's votes; or who has acknowledged each of a leader's entries */
	byte noted[2];   /* the sets of notaries that have noted the same */

	bool recovering;
	byte floor;
	byte heard, asked;          /* voters, and sets of notaries */
	byte toldTerm, toldLog, toldMark;
	bool toldApplied, toldNamed, toldUnsettled
}
Voter v[VOTERS];
#define me v[self]

typedef Notary { byte term, mark, starts[3] }
Notary w[2];

byte start[VOTERS];
byte naming; /* the entry that names set 1, or removes voter 2 */

typedef Image { byte term, log; bool voted, applied, taken, used }
Image images[2];
#define image images[self == OTHER_LOSER]
bool forgot, emptied, notaryEmptied, ended;
#define gone(n) (emptied && n == EMPTIED)
byte crashes;

byte committed[TERMS+1], elected[TERMS+1];

mtype = { oneLeader, nothingLost, neverGoesOn, endedEraStops }
hidden byte i, t;

#define slot(n) (v[n].log & second(v[n].term) -> 1 : 0)
#define holdsNaming(n) ((v[n].log & naming) != 0)

/* The sets that are in force for a leader or candidate, and those that a recovering voter must ask. */
#ifdef UPGRADE
#define FORMER 0
#else
#define FORMER 1
#endif
#if defined(SILENT)
#define inForce 3
#elif defined(UNNAMED)
#define inForce (start[self] == 0 -> 1 : 2)
#elif defined(REMOVE)
#define inForce 1
#elif defined(NO_FORMER_SET)
#define inForce (holdsNaming(self) -> 2 : FORMER)
#else
#define inForce (me.applied -> 2 : (holdsNaming(self) -> 2 | FORMER : FORMER))
#endif
#define knowsApplied (me.applied || me.toldApplied)
#ifdef NO_GROWTH_TOLD
#define knowsGrowth has(KNOWERS, self)
#else
#define knowsGrowth (has(KNOWERS, self) || (me.heard & KNOWERS) != 0)
#endif
#if defined(ONLY_PRESUMED)
#define toAsk 2
#elif defined(ROOT) && !defined(NO_EVERY_NODE)
#define toAsk (knowsGrowth || knowsApplied || holdsNaming(self) || me.toldNamed -> 2 : 0)
#elif defined(SILENT) || defined(UNNAMED)
#define toAsk 3
#elif defined(REMOVE)
#define toAsk 1
#elif defined(NO_NAMED_SET)
#define toAsk (knowsApplied -> 2 : FORMER)
#else
#define toAsk (knowsApplied -> 2 : (holdsNaming(self) || me.toldNamed -> 2 | FORMER : FORMER))
#endif
#ifdef NO_FIRST_NAMING
#define hasNotaries true
#elif defined(FINISH) && !defined(NO_LEVEL_TOLD)
#define hasNotaries knowsApplied
#else
#define hasNotaries (FORMER || knowsApplied)
#endif

#ifdef ROOT
#define unnamed(log) (((log) & naming) == 0)
#else
#define unnamed(log) false
#endif

#ifdef REMOVE
#define voters (me.applied -> 3 : 7)
#else
#define voters ALL
#endif
/* Once voter 2 is known to be leaving, its answer does not stand for the other's. */
#if defined(REMOVE) && !defined(NO_STAYING)
#define stays (me.heard != 4 || !holdsNaming(self) && !me.toldNamed)
#else
#define stays true
#endif

#ifndef FAULTY
#define FAULTY 2
#endif
#if (defined(SILENT) || defined(ALWAYS_NOTED)) && !defined(ALL_VOTERS_WILL_DO)
#define needsNoNote(s) false
#else
#define needsNoNote(s) within(voters, me.backers[s])
#endif
#ifdef SILENT
/* A disk that is known to be lost counts as a holder, since it might as well have been lost just afterwards. */
#define holders(s) (count(me.backers[s] | (emptied -> 1 << EMPTIED : 0)) + count(me.noted[s] | notaryEmptied))
#define held(s) (holders(s) > SILENT + FAULTY)
#define askedEnough (VOTERS - 1 - count(me.heard) + 2 - count(me.asked) <= SILENT)
#else
#ifdef FINISH
#define held(s) within(inForce, me.noted[s] | within(voters, me.backers[s]))
#else
#define held(s) within(inForce, me.noted[s])
#endif
#define askedEnough within(toAsk, me.asked)
#endif
#define backed(s) (needsNoNote(s) || count(me.backers[s] & voters) >= MAJORITY && held(s))
#ifdef NO_NOTED_COMMIT
#define commits(s) (count(me.backers[s]) >= MAJORITY)
#else
#define commits(s) backed(s)
#endif
#ifdef NO_NOTED_ELECTION
#define wins (count(me.backers[0]) >= MAJORITY)
#else
#define wins backed(0)
#endif
#ifdef NO_FENCE
#define fenced(x) false
#else
#define fenced(x) (w[x].starts[0] > me.starts[0] || w[x].starts[1] > me.starts[1] || w[x].starts[2] > me.starts[2])
#endif
#ifdef NO_REACH
#define reached true
#else
#define reached (most(me.log, me.toldLog) >= me.toldMark)
#endif

#if defined(NO_ASKING)
#define settled(n) true
#elif defined(NO_FLOOR_REACHED)
#define settled(n) (!v[n].recovering)
#else
#define settled(n) (!v[n].recovering && v[n].floor == 0)
#endif

inline follow(newTerm) {
	if
	:: newTerm > me.term -> me.term = newTerm; me.voted = false
	:: else
	fi;
	me.role = FOLLOWER; me.backers[0] = 0; me.backers[1] = 0; me.noted[0] = 0; me.noted[1] = 0
}

/* Voter n learns of a start of voter k, and stops counting what the earlier ones had promised it. */
inline learn(n, k, number) {
	if
	:: k < 3 && number > v[n].starts[k] ->
		v[n].starts[k] = number;
#ifndef NO_VOID
		v[n].backers[0] = v[n].backers[0] & ~(1 << k); v[n].backers[1] = v[n].backers[1] & ~(1 << k)
#endif
	:: else
	fi
}

/* This voter's promise reaches voter n. While it holds a naming that it has not applied, it tells of all starts. */
inline tell(n) {
	learn(n, self, start[self]);
#ifndef NO_TOLD_STARTS
	if
	:: holdsNaming(self) && !me.applied -> for (i : 0 .. 2) { learn(n, i, me.starts[i]) }
	:: else
	fi
#endif
}

inline forgetAnswers() {
	me.heard = 0; me.asked = 0; me.toldTerm = 0; me.toldLog = 0; me.toldMark = 0; me.toldApplied = false; me.toldNamed = false;
	me.toldUnsettled = false
}

inline restart() {
	follow(0);
	start[self]++; me.starts[self] = start[self];
	me.recovering = true; me.floor = 0; forgetAnswers()
}

inline endRecovery() {
	follow(me.toldTerm);
	me.voted = true; me.recovering = false; me.floor = (me.toldLog > me.log -> me.toldLog : 0);
	forgetAnswers()
}

/* Every leader began with all that is ever committed in earlier terms. */
inline checkLeaders() {
	for (t : 1 .. TERMS) {
		promise(nothingLost, elected[t] == 0 || within(committed[t - 1], elected[t]))
	}
	skip /* A loop may not end a d_step. */
}

#define MEET(n) \
	:: d_step { n != self && v[n].role == CANDIDATE && !me.recovering && \
			(v[n].term > me.term || v[n].term == me.term && !me.voted) && v[n].log >= most(me.log, me.floor) -> \
		follow(v[n].term); me.voted = true; tell(n); v[n].backers[0] = v[n].backers[0] | 1 << self } \
	ACK(n, 0) ACK(n, 1) \
	ASK(n)

#define ASK(n) \
	:: d_step { n != self && me.recovering && !gone(self) && !has(me.heard, n) -> \
		learn(n, self, start[self]); me.heard = me.heard | 1 << n; \
		me.toldTerm = most(me.toldTerm, v[n].term); me.toldLog = most(me.toldLog, v[n].log); \
		me.toldApplied = me.toldApplied || v[n].applied; me.toldNamed = me.toldNamed || holdsNaming(n); \
		me.toldUnsettled = me.toldUnsettled || !settled(n) }

/* This voter takes leader n's log as far as its entry s, and acknowledges that. */
#define ACK(n, s) \
	:: d_step { n != self && v[n].role == LEADER && v[n].term >= me.term && !me.recovering && s <= slot(n) -> \
		follow(v[n].term); \
		me.log = (me.log & first(me.term) -> me.log : 0) | v[n].log & through(first(me.term) << s); \
		me.floor = (me.log >= me.floor -> 0 : me.floor); \
		tell(n); me.applied = me.applied || v[n].applied && holdsNaming(self); \
		v[n].backers[0] = v[n].backers[0] | 1 << self; v[n].backers[s] = v[n].backers[s] | 1 << self }

/* Notary x notes what two voters have promised, unless it knows of a later start. Then it says so. */
#define NOTE(x, s) \
	:: d_step { has(inForce & ~me.noted[s], x) && count(me.backers[s]) >= MAJORITY && !needsNoNote(s) && !fenced(x) && !(notaryEmptied && x == 0) -> \
		w[x].term = most(w[x].term, me.term); \
		w[x].mark = (me.role == LEADER -> most(w[x].mark, me.log & through(first(me.term) << s)) : w[x].mark); \
		me.noted[0] = me.noted[0] | 1 << x; me.noted[s] = me.noted[s] | 1 << x }

#ifdef NO_NOTED_TERM
#define notedTerm(x) 0
#else
#define notedTerm(x) w[x].term
#endif

#define VISIT(x) \
	NOTE(x, 0) NOTE(x, 1) \
	:: d_step { has(inForce, x) && me.role != FOLLOWER && fenced(x) -> for (i : 0 .. 2) { learn(self, i, w[x].starts[i]) }; skip } \
	:: d_step { me.recovering && !gone(self) && has(toAsk & ~me.asked, x) -> \
		w[x].starts[self] = start[self]; me.asked = me.asked | 1 << x; \
		me.toldTerm = most(me.toldTerm, notedTerm(x)); me.toldMark = most(me.toldMark, w[x].mark) }

#define COMMIT(s) \
	:: d_step { me.role == LEADER && commits(s) -> \
		promise(endedEraStops, !ended); \
		for (t : me.term .. TERMS) { committed[t] = committed[t] | me.log & through(first(me.term) << s) }; \
		me.applied = me.applied || (me.log & through(first(me.term) << s) & naming) != 0; \
		checkLeaders() }

proctype voter(byte self) {
	do
	MEET(0) MEET(1) MEET(2)
#if VOTERS == 5
	ASK(3) ASK(4)
#endif
	VISIT(0) VISIT(1)
	COMMIT(0) COMMIT(1)

	:: d_step { me.recovering && count(me.heard) == VOTERS - 1 && (!me.toldUnsettled || askedEnough && reached) -> endRecovery() }
#ifndef NO_SILENCE
	:: d_step { me.recovering && count(me.heard) == MAJORITY - 1 && stays && hasNotaries && askedEnough && reached ->
#ifdef SHOW_PROGRESS
		promise(neverGoesOn, false);
#endif
		endRecovery() }
#endif

	:: d_step { me.term < TERMS && self < 3 && has(voters, self) && !me.recovering && me.floor == 0 ->
		follow(me.term + 1); me.role = CANDIDATE; me.voted = true; me.backers[0] = 1 << self }
	:: d_step { me.role == CANDIDATE && wins ->
		promise(oneLeader, elected[me.term] == 0 || unnamed(me.log) || unnamed(elected[me.term]));
		follow(0); me.role = LEADER; me.log = me.log | first(me.term); me.backers[0] = 1 << self;
		elected[me.term] = me.log; checkLeaders() }
	/* The last term has one entry only, as no later leader could lack a second. */
	:: d_step { me.role == LEADER && me.term < TERMS && slot(self) == 0 -> me.log = me.log | second(me.term); me.backers[1] = 1 << self }

	:: d_step { (self == LOSER || self == OTHER_LOSER) && !image.taken && !image.used ->
		image.taken = true; image.term = me.term; image.voted = me.voted; image.log = me.log; image.applied = me.applied }
	:: d_step { (self == LOSER || self == OTHER_LOSER) && image.taken ->
		for (i : 0 .. 2) { me.starts[i] = 0 };
		restart(); me.term = image.term; me.voted = image.voted; me.log = image.log; me.applied = image.applied;
		image.used = true; image.taken = false; image.term = 0; image.voted = false; image.log = 0; image.applied = false }
	/* It never recovers. To ask it is to learn that it is gone. */
	:: d_step { self == EMPTIED && !emptied ->
		for (i : 0 .. 2) { me.starts[i] = 0 };
		restart(); emptied = true; me.term = 0; me.voted = false; me.log = 0; me.applied = false }
#ifdef EMPTIED_NOTARY
	:: d_step { self == 0 && !notaryEmptied -> for (i : 0 .. 2) { w[0].starts[i] = 0 }; notaryEmptied = true; w[0].term = 0; w[0].mark = 0 }
#endif
#ifdef ENDED
	/* A fenced notary gives no answer that counts, which is as if no log reached its mark. */
	:: d_step { self == 0 && !ended -> for (self : 0 .. 2) { restart() }; self = 0; ended = true; w[0].mark = 255 }
#endif
#ifdef SECOND_LOSER
	:: d_step { self == SECOND_LOSER && start[self] == 0 -> for (i : 0 .. 2) { me.starts[i] = 0 }; restart(); me.term = 1; me.voted = true; me.log = 0; me.applied = false }
#endif
	:: d_step { crashes < CRASHES -> crashes++; restart() }
#ifdef OLD_NOTARY
	:: d_step { self == 0 && !forgot -> for (i : 0 .. 2) { w[0].starts[i] = 0 }; forgot = true; w[0].term = 0; w[0].mark = 0 }
#endif
	od
}

init {
	atomic {
		d_step {
			for (i : 0 .. VOTERS - 1) { v[i].term = 1; v[i].voted = true }
			v[1].role = LEADER; v[1].log = first(1); v[1].backers[0] = 2; elected[1] = first(1);
#if defined(RENAME) || defined(REMOVE)
			naming = first(1)
#endif
		}
		run voter(0); run voter(1); run voter(2);
#if VOTERS == 5
		run voter(3); run voter(4)
#endif
	}
}
