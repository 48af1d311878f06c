/*
 * Thinning, dates across its gaps, and the snapshot of one folder.
 *
 * Two paths, of which path 0 lies in the folder. Each commit writes one, at a wall-clock time that may go back. An hour is two
 * ticks. Every d_step is one entry. Expiry pins a version as it passes it, if the next is of another hour, and the pin ages out
 * at any later moment. `truth` is what a plain store that never forgets would hold, and a file is named by its birth.
 *
 * check: holds
 * check: versionsRead -DNO_THINNING_PIN
 * check: versionsRead -DNO_FOLDER_PIN
 * check: versionsRead -DNO_FOLDER_PIN_IN_CLEANUP
 * check: versionsRead -DNO_WHOLE_PIN_FOR_VERSION
 * check: datesAreTrue -DNO_UNTIL
 * check: datesAreTrue -DNO_SETBACK
 * check: nothingLeaks -DNO_AGE_CLEANUP
 * check: nothingLeaks -DNO_FOLDER_CLEANUP
 * check: nothingLeaks -DNO_OWN_FOLDER_ONLY
 */
#include "promise.h"

#ifndef VERSIONS
#define VERSIONS 4
#endif
#define TICKS 4
#define NONE 255
#define at(version, path) (2 * (version) + (path))
#define hourOf(version) (time[version] / 2)

byte truth[2 * (VERSIONS + 1)], time[VERSIONS + 1];
/* By the version of its death: the birth of a file that has not been released, and its path. */
byte dead[VERSIONS + 1];
bit deadPath[VERSIONS + 1];

byte head, oldest, disposedTo;
bit pinned[VERSIONS + 1], owed[VERSIONS + 1];
byte upTo[VERSIONS + 1]; /* a date names a thinned version until this time */
byte folderPin = NONE;
byte cleanups; /* the set of deaths that are to be looked at again */

mtype = { versionsRead, datesAreTrue, nothingLeaks }
hidden byte i, v, p, found, covered, want;

inline read(version, path) {
	found = (truth[at(head, path)] <= version -> truth[at(head, path)] : 0);
	for (v : version + 1 .. head) { found = (dead[v] != 0 && deadPath[v] == path && dead[v] <= version -> dead[v] : found) };
	skip
}

#ifdef NO_OWN_FOLDER_ONLY
#define inFolder(death) true
#else
#define inFolder(death) (deadPath[death] == 0)
#endif

inline dispose(death, heedFolder) {
	covered = heedFolder && inFolder(death) && dead[death] <= folderPin && folderPin < death;
	for (v : dead[death] .. death - 1) { covered = covered || pinned[v] };
	dead[death] = (covered -> dead[death] : 0)
}

/* What died after the next whole pin is that one's to let go. */
inline lookAgain(version) {
	v = version + 1;
	do
	:: v <= oldest && !pinned[v - 1] -> cleanups = cleanups | 1 << v; v++
	:: else -> break
	od;
	skip
}

inline commit(path, tick) {
	head++;
	time[head] = tick;
	dead[head] = truth[at(head - 1, path)];
	deadPath[head] = path;
	truth[at(head, path)] = head;
	truth[at(head, 1 - path)] = truth[at(head - 1, 1 - path)]
}

active [2] proctype publisher() {
	do
	:: d_step { head < VERSIONS -> commit(_pid, 0) }
	:: d_step { head < VERSIONS -> commit(_pid, 1) }
	:: d_step { head < VERSIONS -> commit(_pid, 2) }
	:: d_step { head < VERSIONS -> commit(_pid, 3) }
	od
}

#ifdef NO_WHOLE_PIN_FOR_VERSION
#define retained(version) (version >= oldest || pinned[version] || folderPin == version)
#else
#define retained(version) (version >= oldest || pinned[version])
#endif

active proctype folderSnapshot() {
	byte version;
	atomic {
		select(version : 1 .. VERSIONS);
		folderPin = (version <= head && retained(version) -> version : NONE);
		version = 0
	};
	d_step {
		folderPin != NONE;
#ifndef NO_FOLDER_CLEANUP
		lookAgain(folderPin);
#endif
		folderPin = NONE
	}
}

#ifdef NO_FOLDER_PIN
#define IN_EXPIRY false
#else
#define IN_EXPIRY true
#endif
#ifdef NO_FOLDER_PIN_IN_CLEANUP
#define IN_CLEANUP false
#else
#define IN_CLEANUP true
#endif

inline age(version) {
	pinned[version] = false; owed[version] = false; upTo[version] = 0;
#ifndef NO_AGE_CLEANUP
	lookAgain(version)
#endif
}

active proctype advance() {
	do
	:: d_step {
		oldest < head;
#ifndef NO_SETBACK
		for (i : 1 .. oldest) { upTo[i] = (upTo[i] > time[oldest + 1] -> time[oldest + 1] : upTo[i]) };
#endif
		if
		:: oldest > 0 && hourOf(oldest) != hourOf(oldest + 1) ->
			owed[oldest] = true;
#ifndef NO_THINNING_PIN
			pinned[oldest] = true;
#endif
			upTo[oldest] = time[oldest + 1]
		:: else
		fi;
		oldest++
	}
	:: d_step { disposedTo < oldest -> disposedTo++; dispose(disposedTo, IN_EXPIRY) }
	:: d_step {
		cleanups != 0;
		i = 0;
		do
		:: !has(cleanups, i) -> i++
		:: else -> break
		od;
		cleanups = cleanups & ~(1 << i);
		if
		:: i <= disposedTo && dead[i] != 0 -> dispose(i, IN_CLEANUP)
		:: else
		fi
	}
	/* A day's last outlasts the hours after it, so they age in any order. */
	:: d_step { owed[1] -> age(1) }
	:: d_step { owed[2] -> age(2) }
	:: d_step { owed[3] -> age(3) }
	od
}

#ifdef NO_UNTIL
#define standsAt(version, tick) (time[version] <= tick)
#else
#define standsAt(version, tick) (time[version] <= tick && tick < upTo[version])
#endif

init {
	do
	:: d_step {
		for (i : 1 .. head) {
			for (p : 0 .. 1) {
				read(i, p);
				promise(versionsRead, !(retained(i) || owed[i] || folderPin == i && p == 0) || found == truth[at(i, p)])
			};
			covered = deadPath[i] == 0 && dead[i] <= folderPin && folderPin < i;
			for (v : dead[i] .. i - 1) { covered = covered || pinned[v] };
			promise(nothingLeaks, i > disposedTo || cleanups != 0 || dead[i] == 0 || covered)
		};
		/* A date names the newest version that was made by then, or none. */
		for (p : 0 .. TICKS - 1) {
			want = 0; found = 0;
			for (i : 1 .. head) {
				want = (time[i] <= p -> i : want);
				found = (i >= oldest && time[i] <= p || i < oldest && pinned[i] && standsAt(i, p) -> i : found)
			};
			promise(datesAreTrue, found == want || found == 0 && !owed[want])
		};
		skip
	}
	od
}
