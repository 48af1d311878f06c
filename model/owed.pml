/*
 * What a block is owed, while the settings are raised and equal bytes are put again (rules 4 and 6).
 *
 * One small block, of commits that each choose a protection and upload or skip it. The owner raises the copies and the stripe,
 * the leader makes its passes and re-codes, and the block's pack may be degraded for a time. A d_step is one entry.
 * The block may be from before level 2, with a row that does not say all that was asked. If it is copies, the stripe may have been raised
 * before that level, too. It is then named twice, the stripe takes no more room, and the settings have never been below their first, by which the upgrade goes.
 * Where that is not so, the upgrade sees no more than with NO_FIRST_SETTINGS. The promises end there (journal/bug-old-blocks-second-protection.md).
 *
 * check: holds
 * check: weakIsNoticed -DNO_PRESENT_SCHEME
 * check: weakIsNoticed -DNO_QUEUE_STAYS
 * check: weakIsNoticed -DNO_SKIP_NEEDS_QUEUE
 * check: weakIsNoticed -DNO_ASKED_AT_GATE
 * check: weakIsNoticed -DNO_ASKED_IN_PASS
 * check: weakIsNoticed -DNO_OLD_ROWS
 * check: weakIsNoticed -DNO_FIRST_SETTINGS
 */
#include "promise.h"

#define AUTO 0
#define REPLICATED 1
#define ERASURE 2
#define TOP 3

byte copies = 1, stripe = 1; /* the parities that the settings give */
byte asked;                  /* the set of protections in the block's row */
byte forgotten;              /* those that an old row does not tell */
bool old, copiesRaised, stripeRaised;
byte parity;                 /* of its pack, or 0 while it has none */
bool coded, queued, degraded;
bool raising;                /* the header calls for a pass, and `status` says so */
bool surveyed;               /* the pass has been at the pack that the block then lay in */
bool moved;                  /* the block has left that since, so the pass's swap does nothing */

mtype = { weakIsNoticed }

#define ofItsKind(isCoded) ((isCoded) -> stripe : copies)
#define owedNow(set) most((has(set, ERASURE) -> stripe : 0), (has(set, AUTO) || has(set, REPLICATED) -> copies : 0))
#define owedAtLast most(owedNow(asked), (has(asked, AUTO) -> stripe : 0))

#ifdef NO_OLD_ROWS
#define forOld 0
#else
#define forOld most((old && copiesRaised -> copies : 0), (old && stripeRaised -> stripe : 0))
#endif
#ifdef NO_PRESENT_SCHEME
#define present(isCoded, p) true
#else
#define present(isCoded, p) (p >= ofItsKind(isCoded))
#endif
#ifdef NO_ASKED_AT_GATE
#define earlier 0
#else
#define earlier asked
#endif
#ifdef NO_QUEUE_STAYS
#define staysQueued false
#else
#define staysQueued has(asked, AUTO)
#endif
#ifdef NO_SKIP_NEEDS_QUEUE
#define serves(choice) true
#else
#define serves(choice) (choice != AUTO || coded || queued || parity > stripe)
#endif
#ifdef NO_ASKED_IN_PASS
#define target most(ofItsKind(coded), (has(asked, AUTO) -> most(copies, stripe) : copies))
#else
#define target most(ofItsKind(coded), owedAtLast)
#endif

/* A gateway may have any older settings, and so brings a pack of any scheme. */
active proctype gateway() {
	byte choice, p;
	bool isCoded;
	atomic {
		if
		:: copies == 1 && stripe == 1 ->
			old = true; parity = 1; forgotten = 1 << REPLICATED | 1 << ERASURE;
			if :: coded = true; asked = 1 << ERASURE :: asked = 1 << REPLICATED fi;
			if :: !coded -> stripe++ :: skip fi;
#ifndef NO_FIRST_SETTINGS
			stripeRaised = stripe > 1;
#endif
			raising = stripe > 1; surveyed = false
		:: skip
		fi
	}
	do
	:: atomic {
		select(choice : AUTO .. ERASURE);
		select(p : 1 .. TOP);
		if :: isCoded = true :: isCoded = false fi;
		if
		:: p >= most(forOld, owedNow(earlier | 1 << choice)) && present(isCoded, p) && (degraded || p >= parity) ->
			parity = p; coded = isCoded; degraded = false; moved = true;
			queued = !coded && (choice == AUTO || staysQueued);
			asked = asked | 1 << choice
		:: parity >= owedNow(1 << choice) && !degraded && serves(choice) -> asked = asked | 1 << choice
		:: skip
		fi;
		choice = 0; p = 0; isCoded = false
	}
	od
}

active proctype others() {
	do
	:: d_step { copies < TOP -> copies++; copiesRaised = true; raising = true; surveyed = false }
	:: d_step { stripe < TOP -> stripe++; stripeRaised = true; raising = true; surveyed = false }
	:: d_step { parity != 0 -> degraded = !degraded }
	:: d_step { queued && stripe >= parity -> parity = stripe; coded = true; queued = false; surveyed = false }
	:: d_step { raising && !surveyed -> surveyed = true; moved = false }
	:: d_step {
		raising && surveyed;
		if
		:: parity != 0 && !moved && most(forOld, target) > parity -> parity = most(forOld, target); coded = parity == stripe; queued = queued && !coded
		:: else
		fi;
		raising = false; surveyed = false
	}
	:: d_step { promise(weakIsNoticed, parity >= owedAtLast || raising || queued && parity >= owedNow(asked)) }
	:: d_step { promise(weakIsNoticed, parity >= owedNow(forgotten) || raising) }
	od
}
