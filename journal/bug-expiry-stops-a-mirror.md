# Expiry at the source stopped a mirror

**How it shows.** A mirror gets no further for an hour, so its hold ends, and the source lets versions expire that the mirror lacks. If the mirror
keeps older ones, its program stops, and `status` says so. Nothing is lost, but an operator must give up that history or make another mirror.

**Cause.** A namespace's retained versions are one run, from its oldest to its head. A skip moves the oldest.

**Fix.** The mirror has its own versions kept before it skips ([443](443-a-mirror-keeps-its-history-across-a-skip.md)). It still stops if that would keep over
a million, which the manual states as a limit.

**Test.** `TestAMirrorThatKeepsAllGoesOnAfterItsSourceLetVersionsExpire`.
