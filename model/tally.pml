/*
 * Three large replicas compare their tallies. Voter 0's rows go wrong where they lie, which its tally shows only once it has counted them
 * anew. Voter 1 may meanwhile be replaced by a copy of voter 0, and gets a vote of its own once an independent majority agrees with it.
 * In the place of that fault, every tally may be wrong while all the rows are right, as after a mistake in the keeping of tallies.
 *
 * check: holds
 * check: rightRuns -DNO_COUNTED_COPY
 * check: majorityRuns -DNO_MAJORITY_JUDGES
 */
#include "promise.h"

/* What each replica's rows add up to, and what its tally says. 0 is right. */
byte rows[3], tally[3];
byte origin[3];
bool stopped[3], miscounted;

mtype = { rightRuns, majorityRuns }

#define next (self + 1) % 3
#define third (self + 2) % 3
#define othersAgree (!stopped[next] && !stopped[third] && tally[next] == tally[third] && origin[next] != origin[third])
#define agreesWith(other) (!stopped[other] && tally[other] == tally[self])

inline stop() {
	stopped[self] = true;
	promise(majorityRuns, !stopped[next] && !stopped[third])
}

proctype voter(byte self) {
	do
	:: d_step { !stopped[self] && tally[self] != rows[self] ->
#ifdef NO_MAJORITY_JUDGES
		stop()
#else
		tally[self] = rows[self]
#endif
	}
	:: d_step { !stopped[self] && othersAgree && tally[next] != tally[self] ->
		promise(rightRuns, rows[self] != 0 || miscounted);
		stop()
	}
	:: d_step { !stopped[self] && (agreesWith(next) && origin[next] != origin[self] || agreesWith(third) && origin[third] != origin[self]) ->
		origin[self] = self
	}
	od
}

init {
	atomic {
		origin[1] = 1; origin[2] = 2;
		if
		:: rows[0] = 1
		:: tally[0] = 2; tally[1] = 2; tally[2] = 2; miscounted = true
		fi;
		run voter(0); run voter(1); run voter(2)
	}
	d_step { !stopped[0] && !stopped[1] && !stopped[2] ->
		rows[1] = rows[0]; origin[1] = origin[0];
#ifdef NO_COUNTED_COPY
		tally[1] = tally[0]
#else
		tally[1] = rows[0]
#endif
	}
}
