/*
 * Single shards that move, for a drain, a new node's share, a crowded zone or balancing (rule 6).
 *
 * A pack has three shards, of which it can lose two, or with -DPARITY=1 one. Two movers each look at its row, choose some places,
 * and replace those by one entry. A mover remembers nothing, so each round may be a new leader's. A shard that is given up has no
 * previous copy, and a new one may be lost until its store has read it after its entry. One shard may be known to be missing.
 *
 * check: holds
 * check: holds -DPARITY=1
 * check: kept -DNO_BOUND
 * check: kept -DNO_READING_FIRST
 * check: kept -DNO_COUNTING_MISSING
 * check: kept -DNO_SEEN_SHARDS
 */
#include "promise.h"

#ifndef PARITY
#define PARITY 2
#endif
#define ENTRIES 3

byte name[3];  /* the entry that put each shard in, or 0 for one of the pack's first */
byte entries;
byte missing;  /* sets of places: what the row says is missing, */
byte lost;     /* what the stores lack, */
byte unread;   /* and what they have not read since its entry, which no row says */

mtype = { kept }
hidden byte i;

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define changed ((name[0] != saw[0]) | (name[1] != saw[1]) << 1 | (name[2] != saw[2]) << 2)

#ifdef NO_COUNTING_MISSING
#define atStake (places | doubted)
#else
#define atStake (places | doubted | missing)
#endif

#ifdef NO_BOUND
#define canSpare (size(doubted) == 0)
#else
#define canSpare (size(atStake) <= PARITY)
#endif

#ifdef NO_SEEN_SHARDS
#define mustStay places
#else
#define mustStay 7
#endif

inline readBack(place) {
	d_step {
		has(doubted, place) && !has(changed | lost, place) ->
		unread = unread & ~(1 << place); doubted = doubted & ~(1 << place)
	}
}

active [2] proctype mover() {
	byte saw[3], places, doubted;
	do
	:: atomic {
		select (places : 1 .. 7);
		d_step {
			doubted = 0;
			for (i : 0 .. 2) {
				saw[i] = name[i];
#ifndef NO_READING_FIRST
				doubted = doubted | (name[i] != 0) << i
#endif
			};
			doubted = doubted & ~places
		}
	}
	:: readBack(0)
	:: readBack(1)
	:: readBack(2)
	:: d_step {
		places != 0 && canSpare && (changed & mustStay) == 0 && entries < ENTRIES ->
		entries++;
		for (i : 0 .. 2) {
			name[i] = (has(places, i) -> entries : name[i])
		};
		unread = unread | places; lost = lost & ~places; missing = missing & ~places; places = 0
	}
	od
}

#define mayLose(place) d_step { has(unread, place) -> lost = lost | 1 << place }

init {
	do
	:: d_step { entries == 0 -> missing = 1; lost = 1 }
	:: mayLose(0)
	:: mayLose(1)
	:: mayLose(2)
	:: d_step { promise(kept, size(lost) <= PARITY); skip }
	od
}
