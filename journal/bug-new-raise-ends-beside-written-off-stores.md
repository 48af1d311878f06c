# Bug. A raise of protection ended for good while stores were written off

**How it showed.** `TestEachHealthCodeOfStoresAndPacksComesAndGoes` failed now and then: `status` said `ok` after a raise to three copies, and the packs still had two.

**Cause.** A pass leaves out a block whose new pack would not survive a zone, if its old one does. It judged that by the stores in service. With one written off, and two of three new ones not yet known to the log,
three copies had no place. So the pass found nothing to do and ended the raise, and no other followed when the stores came.

**Fix.** A pass does not get past a pack that it would move if the stores that are written off were back. It is tried again, and `status` says `PROTECTION_RISING` meanwhile.

**Test.** `TestARaiseWaitsForTheZonesThatAreWrittenOff`.

**Cost.** The packs after that one wait too. No format changed, and no entry applies differently.
