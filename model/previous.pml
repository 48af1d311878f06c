/*
 * Blocks that move: slices of a stripe, and previous copies (rule 6).
 *
 * Two blocks of one byte lie in pack 1, which waits to be re-coded. Three writers each bring a new pack, by a swap or by
 * an upload of equal bytes. The second may also merge the first one's stripe into its own, by slices of that stripe.
 * A new pack may be lost at any time until the stores have read it after its entry. A pack
 * whose shards no row names is erased at once. A d_step that changes the rows is one entry.
 *
 * check: holds
 * check: kept -DNO_PREVIOUS_COPY
 * check: kept -DNO_READ_AFTER_ENTRY
 * check: kept -DNO_HOLD_COUNT
 * check: counted -DNO_SLICE_PROOF
 * check: counted -DNO_SLICE_COUNT
 * check: counted -DNO_MERGE_PROOF
 * check: forgotten -DNO_COUNT_ON_THE_WAY
 * check: counted -DNO_SECOND_STEP
 */
#include "promise.h"

#define PACKS 4

byte home[2] = 1;        /* the pack that a block's row names, or 0 if it has none */
byte slice[2];           /* the stripe that pack 1's row sends a block on to */
byte slicedBytes;        /* in that row */
byte merged[2];          /* the same two for pack 2's row, */
byte mergedBytes;        /* which a block may reach by its own row or by a slice of pack 1 */
byte live[PACKS + 1];    /* each pack's live bytes */
byte holds[PACKS + 1];   /* how many entries keep it as a previous copy */
byte gave[PACKS + 1];    /* the row of the entry that brought a pack: the set of packs that gave it blocks, */
byte took[PACKS + 1];    /* and the set of those blocks */
byte content[PACKS + 1]; /* the set of blocks in its shards */
byte lost, read;         /* sets of packs */

mtype = { kept, counted, forgotten }
hidden byte i, j, was;

#define sliced(b) (home[b] == 1 && slice[b] != 0)
#define first(b) (sliced(b) -> slice[b] : home[b])
#define onward(b) (first(b) == 2 && merged[b] != 0)
#ifdef NO_SECOND_STEP
#define place(b) (home[b] == 2 && merged[b] != 0 -> merged[b] : first(b))
#else
#define place(b) (onward(b) -> merged[b] : first(b))
#endif
#define size(set) (has(set, 0) + has(set, 1))
#define named(p) (live[p] > 0 || holds[p] > 0)
#define serves(p, b) (named(p) && has(content[p], b) && !has(lost, p))

/* A block's row ceases to name its pack. */
inline leave(b) {
	live[place(b)]--;
	if
#ifdef NO_COUNT_ON_THE_WAY
	:: onward(b) && !sliced(b) ->
#else
	:: onward(b) ->
#endif
		mergedBytes--;
		if
		:: mergedBytes == 0 -> merged[0] = 0; merged[1] = 0
		:: else
		fi
	:: else
	fi;
	if
	:: sliced(b) ->
		slicedBytes--;
#ifdef NO_SLICE_COUNT
		slicedBytes = 0;
#endif
		if
		:: slicedBytes == 0 -> slice[0] = 0; slice[1] = 0
		:: else
		fi
	:: else
	fi
}

inline hold(p, b) {
#ifndef NO_PREVIOUS_COPY
	holds[was] = holds[was] + !has(gave[p], was);
	gave[p] = gave[p] | 1 << was; took[p] = took[p] | 1 << b;
#endif
	live[p]++
}

/* The rows of the blocks are not read. Either nothing outside the slices is dead, or all that the swap leaves out is. */
#define unsliced ((slice[0] == 0) | (slice[1] == 0) << 1)
#define leftOutIsDead(p, b) (has(content[p], b) || place(b) != 1)
#ifdef NO_SLICE_PROOF
#define allLive(p) (live[1] > 0 && (content[p] & ~unsliced) == 0)
#else
#define allLive(p) ((content[p] & ~unsliced) == 0 && (size(unsliced) == live[1] || size(content[p]) == live[1] && leftOutIsDead(p, 0) && leftOutIsDead(p, 1)))
#endif

#ifdef NO_MERGE_PROOF
#define mayMerge(p) (live[2] > 0 && (content[p] & ~content[2]) == 0)
#else
#define mayMerge(p) ((content[p] & ~content[2]) == 0 && live[2] == size(content[2]))
#endif

/* The pack that the entry brought reads, or else each of its living blocks does, wherever that lies by now. */
#define readsNow(p, b) (!has(took[p], b) || home[b] == 0 || !has(lost, place(b)))

active [PACKS - 1] proctype writer() {
	byte p = _pid + 2, from;
	atomic {
		content[1] != 0;
		if
		:: home[0] != 0 -> content[p] = 1; from = place(0)
		:: home[1] != 0 -> content[p] = 2; from = place(1)
		:: home[0] != 0 && place(0) == place(1) -> content[p] = 3; from = place(0)
		fi
	};
	d_step {
		if
		:: p < PACKS && from == 1 && allLive(p) ->
			for (i : 0 .. 1) {
				if
				:: has(content[p], i) -> slice[i] = p; slicedBytes++; live[1]--; was = 1; hold(p, i)
				:: else
				fi
			}
		:: p == 3 && from == 2 && mayMerge(p) ->
			for (i : 0 .. 1) {
				if
				:: has(content[p], i) -> merged[i] = p; mergedBytes++; live[2]--; was = 2; hold(p, i)
				:: else
				fi
			}
		:: else ->
			for (i : 0 .. 1) {
				if /* The last pack is an upload, which takes over wherever the block lies. */
				:: has(content[p], i) && home[i] != 0 && (p == PACKS || place(i) == from) -> was = place(i); leave(i); home[i] = p; hold(p, i)
				:: else
				fi
			}
		fi;
		from = 0
	};
#ifndef NO_READ_AFTER_ENTRY
	if
	:: d_step { live[p] > 0 && !has(lost, p) -> read = read | 1 << p }
	:: d_step {
		readsNow(p, 0) && readsNow(p, 1);
		read = read | (has(took[p], 0) << place(0) | has(took[p], 1) << place(1)) & ~1
	}
	fi;
#endif
	d_step {
		for (i : 1 .. PACKS) {
#ifdef NO_HOLD_COUNT
			holds[i] = (has(gave[p], i) -> 0 : holds[i])
#else
			holds[i] = holds[i] - has(gave[p], i)
#endif
		};
		gave[p] = 0; took[p] = 0
	}
}

#define mayLose(p) d_step { content[p] != 0 && !has(read | lost, p) -> lost = lost | 1 << p }

init {
	d_step { content[1] = 3; live[1] = 2 };
	do
	:: d_step { home[0] != 0 -> leave(0); home[0] = 0 } /* Its last file expires. */
	:: d_step { home[1] != 0 -> leave(1); home[1] = 0 }
	:: mayLose(2)
	:: mayLose(3)
	:: mayLose(4)
	:: d_step {
		for (j : 0 .. 1) {
			promise(kept, home[j] == 0 || serves(1, j) || serves(2, j) || serves(3, j) || serves(4, j))
		};
		for (j : 1 .. PACKS) {
			promise(counted, live[j] == (place(0) == j) + (place(1) == j))
		};
		promise(forgotten, mergedBytes == onward(0) + onward(1));
		skip
	}
	od
}
