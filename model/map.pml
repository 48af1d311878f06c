/*
 * Three replicas of the root have applied a change that no node's map has yet. Voter 0's rows have gone wrong.
 *
 * Each may restart, and find no leader. It gives the change to its node's map once another voter has the same. Maps pass from node to node.
 * A leader that is unaided, and an operator's recovery, go by one replica's rows, and are left out.
 *
 * check: holds
 * check: mapsAreRight -DNO_SECOND_AT_A_START
 */
#include "promise.h"

#define RIGHT 1
#define WRONG 2
#define rows(voter) (voter == 0 -> WRONG : RIGHT)
#define next (_pid + 1) % 3
#define third (_pid + 2) % 3

byte map[3];
bool away[3];

mtype = { mapsAreRight }

active [3] proctype voter() {
	do
	:: d_step { away[_pid] = !away[_pid] }
	:: d_step { !map[_pid] && (!away[next] && rows(next) == rows(_pid) || !away[third] && rows(third) == rows(_pid)) -> map[_pid] = rows(_pid) }
#ifdef NO_SECOND_AT_A_START
	:: d_step { !map[_pid] && away[next] && away[third] -> map[_pid] = rows(_pid) }
#endif
	:: d_step { !map[_pid] && !away[next] -> map[_pid] = map[next] }
	:: d_step { promise(mapsAreRight, map[_pid] != WRONG) }
	od
}
