# Expiry at the source stops a mirror (open)

**How it shows.** A mirror gets no further for an hour, so its hold ends, and the source lets versions expire that the mirror lacks. If the mirror
keeps older ones, its program stops, and `status` says so. Nothing is lost, but an operator must give up that history or make another mirror.

**Cause.** A namespace's retained versions are one run, from its oldest to its head. A skip moves the oldest.

**A fix** needs a gap inside that run, which [entry 441](441-a-mirror-that-follows.md) weighs. It changes collection, and so its model first.

**Test.** `TestAMirrorThatKeepsAllGoesOnAfterItsSourceLetVersionsExpire`.
