/*
 * An operator's word that a node is gone, given to a replica of a root that waits.
 *
 * The replica's loop may go on by it at any moment. The witness lets it lapse, and tells the loop so by a message that takes any time.
 * It has the root remove a node that the loop has done without. The node may be heard from, which voids the word too.
 *
 * check: holds
 * check: noLateUse -DNO_TAKE_BACK
 * check: usedIsRecorded -DNO_LATE_RECORD
 */
#include "promise.h"

bool kept = true;    /* by the witness */
bool givenUp = true; /* by the loop */
bool posted, lapsed, used, due, removed;

mtype = { noLateUse, usedIsRecorded }

active proctype loop() {
	do
	:: d_step { givenUp && !used -> promise(noLateUse, !lapsed); used = true;
#ifdef NO_LATE_RECORD
		due = kept
#else
		due = true
#endif
	}
	:: d_step { givenUp -> givenUp = false }
	:: d_step { posted -> posted = false; lapsed = true;
#ifndef NO_TAKE_BACK
		givenUp = false
#endif
	}
	od
}

active proctype witness() {
	do
	:: d_step { kept && !due -> kept = false; posted = true }
	:: d_step { due -> due = false; removed = true }
	:: d_step { !due -> promise(usedIsRecorded, removed == used) }
	od
}
