/*
 * Three replicas compare their rows, of which voter 0's have gone wrong. Voter 1's may be a copy of those.
 *
 * Each polls the others when it likes. One that is outvoted tells them, saves the verdict, and stops. It may crash at any step, and
 * then serves only once another voter has answered its start. What it has told them is taken to arrive before that start does.
 *
 * check: holds
 * check: rightRuns -DNO_ORIGINS
 * check: outvotedStops -DNO_TOLD_VERDICT
 */
#include "promise.h"

bool wrong[3];
byte origin[3];

mtype = { rightRuns, outvotedStops }

#define next (self + 1) % 3
#define third (self + 2) % 3
#ifdef NO_ORIGINS
#define independent true
#else
#define independent (origin[next] != origin[third])
#endif

proctype voter(byte self) {
	bool outvoted, told, saved, recovering;
	do
	:: d_step { !outvoted && !recovering && wrong[next] != wrong[self] && wrong[third] != wrong[self] && independent ->
		promise(rightRuns, wrong[self]);
		outvoted = true;
#ifndef NO_TOLD_VERDICT
		told = true
#endif
	}
	:: d_step { outvoted && !recovering -> saved = true }
	:: d_step { recovering = true }
	:: d_step { recovering && told -> saved = true }
	:: d_step { recovering && !told && !saved -> promise(outvotedStops, !outvoted); recovering = false }
	od
}

init {
	atomic {
		wrong[0] = true; origin[1] = 1; origin[2] = 2;
		if :: wrong[1] = true; origin[1] = 0 :: skip fi;
		run voter(0); run voter(1); run voter(2)
	}
}
