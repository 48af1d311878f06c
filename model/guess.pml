/*
 * A small copy may have the stores read whatever any replica says that its source's bytes are, since the log compares (rule 3).
 *
 * One file of one block. A commit may write another block there, upkeep may move the block to another pack, and repair may replace a
 * shard of the pack. A replica answers from any state that it has had, or from rows that have gone wrong. The stores read the shard
 * that it names, which may be garbage by now. The copy's entry says what they have read.
 *
 * check: holds
 * check: readSinceAsked -DNO_COMPARISON
 * check: readSinceAsked -DNO_SHARDS
 */
#include "promise.h"

#define PACKS 3
#define SHARDS 2

#ifdef NO_COMPARISON
#define liesAsRead true
#elif defined(NO_SHARDS)
#define liesAsRead (guessedPack == pack)
#else
#define liesAsRead (guessedPack == pack && guessedShard == shard)
#endif

byte pack, shard; /* what the rows say */
byte read;        /* the set of shards that stores have read since the copy was asked for */

mtype = { readSinceAsked }

active proctype others() {
	do
	:: d_step { pack < PACKS - 1 -> pack++; shard = 0 }
	:: d_step { shard < SHARDS - 1 -> shard++ }
	od
}

active proctype gateway() {
	byte guessedPack, guessedShard;
	select (guessedPack : 0 .. PACKS - 1);
	select (guessedShard : 0 .. SHARDS - 1);
	read = 1 << (guessedPack * SHARDS + guessedShard);
	d_step { liesAsRead -> promise(readSinceAsked, has(read, (pack * SHARDS + shard))) }
}
