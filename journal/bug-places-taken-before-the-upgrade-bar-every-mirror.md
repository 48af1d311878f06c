# Bug. Places that were taken before the upgrade barred every mirror

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A reader took all 10,000 at level 1. At level 2 nobody could mirror that namespace.

**Cause.** Level 1 bounds no key, and level 2 refuses a mirror that gets no place.

**Fix.** From level 2 on the other 30,000 places of an era are given too. With over 10,000 taken, neighbours are still 10¹²/n apart.

**Other ways.** To forget the old places could give away that of a real mirror.

**Cost.** The row of places can be four times as large.

**Test.** `TestPlacesAreLeftBeyondAllThatOneKeyCouldTakeAtLevelOne`.
