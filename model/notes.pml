/*
 * A notary's two files. Each holds a whole record of the notes, and after it additions, which have only what has changed.
 *
 * Records are written in turn. Once both files have one, an addition goes to both at once, on a page of its own, and names the older record.
 * A seal follows the last addition, when the notary has nothing to do. Power may fail at any moment, and tears what is being written.
 * A page, or a whole file, may be harmed. A fault is such harm, or a torn record. A torn addition is none, however many there are.
 *
 * One fault costs nothing. After two the notary has all that it had confirmed, or says that it has lost notes. The exception is
 * the last addition while no seal follows it, since harm to both of its copies looks just like a loss of power before it was confirmed.
 *
 * check: holds
 * check: oneFaultIsFree -DNO_OWN_PAGE
 * check: oneFaultIsFree -DNO_BOTH
 * check: oneFaultIsFree -DNO_SINCE_OLDER
 * check: oneFaultIsFree -DNO_TWO_RECORDS
 * check: lossIsTold -DNO_GAP
 * check: lossIsTold -DNO_SEAL
 */
#include "promise.h"

#define CHANGES 4
#define PAGES 3 /* for additions, of which the last is only for a seal */
#define CRASHES 2
#define NUMBERS 8

/* Notes are sets of changes. A record whose number is 0, or an addition whose base is, does not read. A seal has no notes. */
typedef Addition { byte base, notes }
typedef File { byte number, notes; Addition page[PAGES] }
File f[2];

byte changes, memory;
byte saves, records; /* the newest record's number, and how many this start has written in a row, up to 2 */
byte begun, saved;   /* the notes in the newer record, and those in both files */
byte added;
byte confirmed, sealed, faults, crashes;
bool lost;

mtype = { oneFaultIsFree, lossIsTold }
byte i;
hidden byte p, base, claimed, present;

#define within(a, b) (((a) & ~(b)) == 0)
#define older f[(saves + 1) % 2]
#ifdef NO_TWO_RECORDS
#define mayAdd (records >= 1 && added < PAGES - 1)
#else
#define mayAdd (records == 2 && added < PAGES - 1)
#endif
#ifdef NO_SINCE_OLDER
#define news (memory & ~begun)
#else
#define news (memory & ~saved)
#endif

inline put(file, at, newBase, newNotes) { f[file].page[at].base = newBase; f[file].page[at].notes = newNotes }

inline tear(file) {
	put(file, added, 0, 0);
#ifdef NO_OWN_PAGE
	if
	:: added > 0 -> put(file, added - 1, 0, 0)
	:: else
	fi
#endif
}

inline load() {
	saves = most(f[0].number, f[1].number); memory = f[0].notes | f[1].notes;
	base = 0; claimed = 0; present = 0;
	for (i : 0 .. 1) { for (p : 0 .. PAGES - 1) { base = most(base, f[i].page[p].base) } };
	for (i : 0 .. 1) {
		for (p : 0 .. PAGES - 1) {
			if
			:: base > 0 && f[i].page[p].base == base ->
				memory = memory | f[i].page[p].notes; claimed = claimed | (1 << p) - 1;
				present = present | (f[i].page[p].notes != 0 -> 1 << p : 0)
			:: else
			fi
		}
	};
#ifdef NO_GAP
	claimed = 0;
#endif
	lost = lost || saves == 0 || saves < base || saves < base + 2 && !within(claimed, present);
	saves = (saves < base -> base + 1 : saves);
	promise(oneFaultIsFree, faults > 1 || !lost && within(confirmed, memory));
	promise(lossIsTold, lost || within(sealed, memory));
	confirmed = confirmed & memory; records = 0; begun = 0; saved = 0; added = 0; crashes++
}

inline confirm() { confirmed = confirmed | saved }

active proctype notary() {
	f[0].number = 2; f[1].number = 1; saves = 2; records = 2;
	do
	:: d_step { changes < CHANGES -> memory = memory | 1 << changes; changes++ }

	/* A record that has grown covers the first addition. */
	:: atomic { saves < NUMBERS && (memory != saved || records < 2) && !lost ->
		if
		:: put((saves + 1) % 2, 0, 0, 0)
		:: skip
		fi;
		if
		:: older.number = saves + 1; older.notes = memory; saves++;
			records = (added > 0 -> 1 : (records < 2 -> records + 1 : 2)); added = 0;
			saved = begun; begun = memory; confirm();
			sealed = (records == 2 -> confirmed : sealed)
		:: faults < 2 && crashes < CRASHES -> older.number = 0; older.notes = 0; faults++; d_step { load() }
		fi }

	:: atomic { mayAdd && news != 0 ->
		sealed = confirmed;
		if
		:: put(0, added, saves - 1, news);
#ifndef NO_BOTH
			put(1, added, saves - 1, news);
#endif
			added++; saved = memory; begun = memory; confirm()
		:: crashes < CRASHES ->
			for (i : 0 .. 1) {
				if
				:: put(i, added, saves - 1, news)
				:: tear(i)
				fi
			};
			sealed = 0; /* The seal may be torn too. */
			d_step { load() }
		fi }

	:: d_step { added > 0 ->
#ifndef NO_SEAL
		put(0, added, saves - 1, 0); put(1, added, saves - 1, 0);
#endif
		sealed = confirmed }

	:: d_step { crashes < CRASHES && !lost -> load() }

	:: atomic { faults < 2 ->
		faults++;
		if
		:: i = 0
		:: i = 1
		fi;
		if
		:: f[i].number = 0; f[i].notes = 0
		:: put(i, 0, 0, 0)
		:: put(i, 1, 0, 0)
		:: put(i, 2, 0, 0)
		:: f[i].number = 0; f[i].notes = 0; put(i, 0, 0, 0); put(i, 1, 0, 0); put(i, 2, 0, 0)
		fi }
	od
}
