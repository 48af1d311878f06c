/*
 * A fresh read need write nothing on its holders, and may ask them while it asks the voters.
 *
 * A voter restarts on a disk that has forgotten its promises, and tells MEMBERS of the set of its new start. Each answers once it has synced that.
 * When all but SILENT have, another leader may commit. The process of the former start is only paused, and echoes the old leader's read at any time.
 * The read looks at the members one by one, before that echo or after it, and names a start of the voter: the former, or the new one if the leader has
 * heard of that. A member agrees if it knows of none later. The read counts once it has the echo, and SILENT + 3 have agreed to the start that gave it.
 * Any member may lose power, and two may forget all.
 *
 * check: holds -DMEMBERS=5 -DSILENT=1
 * check: readIsFresh -DMEMBERS=4 -DSILENT=1 -DNO_SPARE
 * check: readIsFresh -DMEMBERS=4 -DSILENT=1 -DNO_SYNC
 * check: readIsFresh -DMEMBERS=4 -DSILENT=1 -DNO_ASKED_AFTER
 * check: readIsFresh -DMEMBERS=4 -DSILENT=1 -DNO_NAMED_START
 */
#include "promise.h"

#ifdef NO_SPARE
#define HOLDERS (SILENT + 2)
#else
#define HOLDERS (SILENT + 3)
#endif
#ifdef NO_SYNC
#define mayAnswer knows
#else
#define mayAnswer synced
#endif
#ifdef NO_ASKED_AFTER
#define mayAsk true
#else
#define mayAsk reading
#endif
#ifdef NO_NAMED_START
#define echoCounts echoed
#else
#define echoCounts (echoed && !namesNew)
#endif

byte answers, forgot, agreed;
bool committed, reading, late, asking, namesNew, echoed;

mtype = { readIsFresh }

active [MEMBERS] proctype member() {
	bool knows, synced, answered, seen;
	do
	:: d_step { !answered && !knows -> knows = true }
	:: d_step { knows && !synced -> synced = true }
	:: d_step { mayAnswer && !answered -> answered = true; answers++ }
	:: d_step { knows && !synced -> knows = false }
	:: d_step { synced && forgot < 2 -> knows = false; synced = false; forgot++ }
	:: d_step { asking && !seen && (!knows || namesNew) -> seen = true; agreed++ }
	od
}

active proctype leaders() {
	do
	:: d_step { answers >= MEMBERS - SILENT && !committed -> committed = true }
	:: d_step { !reading -> reading = true; late = committed }
	:: d_step { mayAsk && !asking -> asking = true }
	:: d_step { mayAsk && !asking -> asking = true; namesNew = true }
	:: d_step { reading -> echoed = true }
	:: d_step { echoCounts && agreed >= HOLDERS -> promise(readIsFresh, !late) }
	od
}
