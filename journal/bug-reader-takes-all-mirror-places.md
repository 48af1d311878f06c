# Bug. A reader could take all the places for mirrors

**Found by** an independent tester (a model) of suspected losses.

**How it showed.** A key that could only read asked for places until none was left. Later mirrors then kept apart only by chance, as did those of a source that was full.

**Cause.** Nothing bounded one key's places, and a mirror that got none went on.

**Fix.** From level 2 on a key gets 100. A mirror is refused if its source is full, or gives its key no place.

**Other ways, and wrong guesses.** To need more than the right to read would break the manual's mirror. An earlier release, and a reader without a key, still get no place: to refuse those would end the only upgrade from format 1, and mirrors of public data.

**Cost.** Eight bytes for each place. A full source needs a little room before it can be mirrored.

**Test.** `TestOneAccessKeyCannotTakeAllThePlacesForMirrors` and `TestAMirrorThatGetsNoPlaceFromItsSourceIsRefused`.
