/*
 * A fresh read need write nothing on its holders.
 *
 * A voter restarts on a disk that has forgotten its promises, and tells MEMBERS of the set of its new start. Each answers once it has synced that.
 * When all but SILENT have, another leader may commit. The old leader still has an echo of the former start, and its read looks at the members
 * one by one. It counts once SILENT + 3 know of no later start. Any member may lose power, and two may forget all.
 *
 * check: holds -DMEMBERS=6 -DSILENT=1
 * check: readIsFresh -DMEMBERS=6 -DSILENT=1 -DNO_SPARE
 * check: readIsFresh -DMEMBERS=6 -DSILENT=1 -DNO_SYNC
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

byte answers, forgot, agreed;
bool committed, reading, late;

mtype = { readIsFresh }

active [MEMBERS] proctype member() {
	bool knows, synced, answered, seen;
	do
	:: d_step { !answered && !knows -> knows = true }
	:: d_step { knows && !synced -> synced = true }
	:: d_step { mayAnswer && !answered -> answered = true; answers++ }
	:: d_step { knows && !synced -> knows = false }
	:: d_step { synced && forgot < 2 -> knows = false; synced = false; forgot++ }
	:: d_step { reading && !seen && !knows -> seen = true; agreed++ }
	od
}

active proctype leaders() {
	do
	:: d_step { answers >= MEMBERS - SILENT && !committed -> committed = true }
	:: d_step { !reading -> reading = true; late = committed }
	:: d_step { agreed >= HOLDERS -> promise(readIsFresh, !late) }
	od
}
