# Bug. Some mirrors keep their version numbers apart only by chance

**Found by** the author of [entry 293](293-what-a-mirror-must-be-told.md).

**How it showed.** By reading. A mirror that got no place went on at a random one.

**Cause.** A source gives no place to a caller without an access key, and an earlier release gives none at all. A mirror drew the places of its own mirrors from all 40,000, though its source and its siblings did too.

**Fix.** A caller without a key is refused. From level 2 on, the places form a fixed tree (`era/family.go`), and a namespace first gives those that are its own there.
One that is no mirror has 200. Each of those has 199 below it, of which each heir gets a third of what is left: 14 heirs, and a line of first heirs that is five mirrors long.
Each step moves by a half, a quarter, three quarters of the range and so on, so a source's own mirrors are as far apart as before (P192).

A mirror finds its node by its ID, which copies a number from its source's. Without that, all first sources would have the same 200 places, and the mirrors of two that have had one name would meet 50 times as often.
`Begin.family` tells the log that number. It covers mirrors that hear nothing of each other, and replaces nothing.

**Cost.** To mirror a public namespace takes a key that may read it. No commit or read is touched.

**Test.** `TestEveryPlaceHasOneGiverInAFamily`, `TestAMirrorsMirrorKeepsApartFromTheOtherMirrorsOfTheFirstSource`, `TestEachMirrorInALineGetsAPlaceThatOnlyItsSourceGives`, `TestAMirrorOfASourceThatDeniesItAPlaceIsRefused`.

**A real attempt at the rest, which failed.** A namespace that had given all its own places refused any more mirrors: one more condition in `givePlace`. That parts every two first numbers in a family. On one node:

| case | with the refusal | without |
| --- | --- | --- |
| Copies of a namespace that has been moved once | The 15th is refused, for ever. | 30 of 30 are made. |
| Moves, each from the last | The 6th is refused. | 10 of 10 |
| Bringing the 14th copy back, as after the loss of a site | It is refused. | It is made. |

That strands data, to spare a chance of about 1 in 10,000 for a pair. So beyond its own places a namespace draws one as before (`TestMirrorsGoOnBeyondThePlacesThatAreTheirSourcesOwn`).

**No other tree avoids the choice.** A source may give 100 places to one key, and P192 gives each 10^10 numbers. Three generations of that need 10^16 numbers, and there are 2^53, which is less.
Mirrors that hear nothing of each other cannot know which of them will be asked. So some must be refused, or share. Blocks of eras only add a factor of 900, which is in the 2^53 already.

**Still open.** Chance alone parts these: a mirror beyond its source's own places; one of a source that has been recovered, whose lost log may have given the next of its own (a tester, a model, read that this came again for certain); one whose place was given below level 2, or whose source was made by de1d3e55's command; and two mirrors of an earlier release, which share no party that could choose.
Cousins may be neighbours, 10^8 numbers apart, and nothing stops a mirror that has used its numbers up.
`TestAMirrorThatHasGivenAllItsOwnPlacesGivesNoneOfItsSources` expects it.

## Closed, after 120cca21

Some mirrors must be refused or share, so the operator now chooses: a place that was drawn by chance takes `--force`. Nothing is stranded, and no two mirrors of this build meet unless one of them, or one before it, was forced.

| where to decide | result |
| --- | --- |
| In `givePlace`, with a flag in the command and the result | Not built. It needs two fields and level 3, and a source that runs 120cca21 would not tell. |
| In the command, by the same tree (`mirror/place.go`) | Chosen. It takes the place, looks whether that is one of the source's own, and gives it back if not. |

A recovered source draws by chance, and may hit a place of its own that its lost log gave. So any recovery of its own needs the flag too.
A mirror lists its source's recoveries as well. Its own are those that leave no gap, or that go on at its own place.
I had guessed that a forced mirror's own mirrors would need no flag. A test showed that they often do: a drawn place is mostly a leaf of the tree.

The command does not ask how the source came by its own place. One that an earlier release drew by chance stays so, with its heirs.

**Tests.** `TestAMirrorNeedsForceExactlyBeyondThePlacesThatAreItsSourcesOwn` (the 6th move and the 15th copy, as in the table above), and `TestAMirrorOfARecoveredSourceIsItselfRecovered`.
