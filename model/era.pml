/*
 * A namespace goes on from one survivor in a new era, while its old majority may still run (rules 1, 5 and 11).
 *
 * The survivor may have the old log's first entry, not know that it is committed, or have one that a later leader has replaced.
 * Its disk may go back to an image from before it acknowledged an entry.
 * The other two voters commit without it, on the notes of two notaries in three. Their second entry lets go of a shard that the
 * survivor's rows name. Its store may be marked down, come back and restart. An entry's index is also its version and its lease.
 *
 * check: holds
 * check: progress -DSHOW_PROGRESS
 * check: oneMeaning -DNO_NEW_NUMBERS
 * check: oneMeaning -DNO_TAIL_PROOF
 * check: oneMeaning -DNO_DISK_DOUBT
 * check: oneMeaning -DNO_NOTED_TERM
 * check: notedIsKept -DNO_NOTED_TAIL
 * check: nothingLost -DNO_DISK_DOUBT
 * check: nothingLost -DNO_RETIRING
 * check: nothingLost -DNO_NOTARY_FENCE
 * check: lossIsTold -DNO_STORE_FENCE
 * check: lossIsTold -DNO_SYNCED_FENCE
 * check: lossIsTold -DNO_ORDER_ERA
 * check: lossIsTold -DNO_RESTORE
 * check: lossIsTold -DNO_FENCED_RETURN
 * check: lossIsTold -DNO_INVENTORY
 * check: lossIsTold -DNO_LEASES_END
 * check: lostShardsStay -DNO_WHOLE_QUARANTINE
 * check: oldEraStops -DNO_LEASE_ERA
 * check: oldEraStops -DNO_STORE_FENCE
 * check: oldEraStops -DNO_SYNCED_FENCE
 * check: oldEraStops -DNO_FENCED_RETURN
 */
#include "promise.h"

#define OLD 2 /* the old log reaches no further */
#define NEW (OLD + 1)

mtype = { oneMeaning, nothingLost, notedIsKept, lossIsTold, oldEraStops, lostShardsStay, progress, first, rival, second, fresh }

mtype told[NEW + 1]; /* what clients have been told that each number means */
byte acknowledged;   /* by the old group */

byte last, commit; /* the survivor's log, all of term 1 */
bool retired, restarted;

byte notedTerm[3], notedIndex[3], fencedNotaries;

bool begun, resumed, complete, checked;
byte kept;

/* The store has the shard that the rows name, and one that a writer has staged under a lease of the old era. */
bool down, knows, synced;
bool ordered, trashed, erased, reported;
bool leaseOpen = true, stagedErased, stagedNamed;

inline tell(number, meaning) {
	promise(oneMeaning, told[number] == 0 || told[number] == meaning);
	told[number] = meaning
}

/* note leaves `agreed` with the number of notaries that back the entry. */
inline note(term, index) {
	agreed = 0;
	for (n : 0 .. 2) {
		if
		:: skip
		:: d_step {
				notedTerm[n] = term;
				notedIndex[n] = index;
#ifndef NO_NOTARY_FENCE
				agreed = agreed + !has(fencedNotaries, n)
#else
				agreed++
#endif
			}
		fi
	}
}

active proctype oldGroup() {
	byte n, agreed, term = 1;
	mtype entry = first;
	if
	:: d_step { !retired; last = 1 }
	:: skip
	fi;
	if
	:: last == 1 /* Every voter has it. */
	:: d_step { !retired; restarted = true } /* Every voter has had it, or its rival, and the survivor has gone back since. */
	:: d_step { !retired; restarted = true; term = 2; entry = rival }
	:: note(1, 1); agreed >= 2
	:: d_step { term = 2; entry = rival }; note(2, 1); agreed >= 2
	fi;
	d_step { tell(1, entry); acknowledged = 1 };
	if
	:: d_step { !retired && last == 1 && entry == first; commit = 1 }
	:: skip
	fi;
	note(term, 2);
	agreed >= 2;
	d_step { tell(2, second); acknowledged = 2; ordered = true }
}

inline hearOfEra() {
#ifndef NO_RESTORE
	trashed = trashed && knows;
#endif
	knows = true
}

inline fence() {
	hearOfEra();
#ifndef NO_SYNCED_FENCE
	synced = true
#endif
}

active proctype store() {
	bool wasTrashed;
	do
	:: d_step {
#ifndef NO_ORDER_ERA
			!knows &&
#endif
			ordered;
			trashed = true;
			wasTrashed = true
		}
	:: d_step { trashed; erased = true; stagedErased = true }
	:: d_step { begun; hearOfEra() }
	:: d_step { /* A restart may undo what was done with the trash, and begins with the saved map. */
			trashed = wasTrashed;
			knows = false;
			if :: synced -> hearOfEra() :: else fi
		}
	:: d_step { !begun; down = true }
	:: d_step {
			down;
#ifndef NO_FENCED_RETURN
			if :: begun -> fence() :: else fi;
#endif
			down = false
		}
	od
}

active proctype operator() {
	byte n, silent, term, index;
	begun = true;
#ifndef NO_RETIRING
	retired = true;
#endif
#ifndef NO_STORE_FENCE
	d_step { if :: !down -> fence() :: else fi };
#endif
	d_step { kept = last; complete = false };
	select (silent : 0 .. 2);
	for (n : 0 .. 2) {
		d_step {
			if
			:: n != silent ->
				fencedNotaries = fencedNotaries | 1 << n;
				term = most(term, notedTerm[n]);
				index = most(index, notedIndex[n])
			:: else
			fi
		}
	};
	atomic {
#ifndef NO_TAIL_PROOF
		kept = (term > 1 -> commit : kept);
#endif
		complete = term <= 1 && index <= kept;
#ifndef NO_DISK_DOUBT
		if :: restarted -> kept = commit; complete = false :: else fi;
#endif
#ifdef NO_NOTED_TERM
		term = 1;
#endif
#ifndef NO_NOTED_TAIL
		if :: term == 1 && index >= last -> kept = last :: else fi;
#endif
		promise(notedIsKept, acknowledged < 2 || told[1] != first || kept == last);
		if :: kept == 1 -> tell(1, first) :: else fi;
#ifndef NO_LEASES_END
		leaseOpen = false;
#endif
		resumed = true
	};
#ifndef NO_NEW_NUMBERS
	d_step { tell(NEW, fresh) };
#else
	d_step { tell(kept + 1, fresh) };
#endif
	d_step {
		!down;
#ifndef NO_INVENTORY
		reported = erased;
#endif
		checked = true
	}
}

/* Old voters that all run need no notary. A put that begins after the recovery must fail, unless its store is still down with them. */
active proctype oldWriter() {
	resumed && !down;
	d_step {
#ifndef NO_LEASE_ERA
		!knows;
#endif
		promise(oldEraStops, false)
	}
}

active proctype lateWriter() { d_step { resumed && leaseOpen; stagedNamed = true } }

/*
 * Within the week, the new era lets go of a shard: it discards a transaction, or expires a version. Any entry of the old log may have
 * named that shard, be its lease one that the survivor has as open, or one that had ended before.
 */
active proctype collector() {
	bool leaseHadEnded, quarantined = true;
	if :: leaseHadEnded = true :: skip fi;
	d_step {
		resumed;
#ifdef NO_WHOLE_QUARANTINE
		quarantined = !leaseHadEnded;
#endif
		promise(lostShardsStay, acknowledged <= kept || !complete && quarantined)
	}
}

active proctype judge() {
	d_step {
		resumed;
		promise(nothingLost, !complete || acknowledged <= kept);
		promise(lossIsTold, (!checked || !erased || reported) && !(stagedNamed && stagedErased));
#ifdef SHOW_PROGRESS
		promise(progress, !(complete && checked && kept > commit && acknowledged == kept))
#endif
	}
}
