/*
 * Of two disks that seem old, and are each asked to go on for a forced recovery of the root, at most one does.
 *
 * Each asks the other, and decides any time later, since it waits for a dead machine too.
 *
 * check: holds
 * check: oneGoesOn -DNO_ANNOUNCEMENT
 */
#include "promise.h"

bool recalling[2], recalled[2];

mtype = { oneGoesOn }

active [2] proctype disk() {
	bool rival;
	do
	:: !recalled[_pid] ->
#ifndef NO_ANNOUNCEMENT
		recalling[_pid] = true;
#endif
		rival = recalling[1 - _pid] || recalled[1 - _pid];
		recalled[_pid] = !rival;
		promise(oneGoesOn, !recalled[0] || !recalled[1]);
		recalling[_pid] = false
	od
}
