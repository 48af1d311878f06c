# Bug. A root whose two running voters differ stands still

**Found by** the author of [the fix for a wrong root](bug-new-wrong-root.md).

**How it showed.** With the third voter gone, the map did not change for five minutes.

**Cause.** Each objects to the other.

**Still open.** The two have the same log and other rows, and neither can tell whose are wrong. Any rule that lets one win publishes a wrong map in the mirror image of the same case, and a right answer comes before progress.
Nothing was built. `TestARootWhoseTwoRunningVotersDifferGoesOnWithoutTheThird` expects it.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
`TestARootWhoseTwoRunningVotersDifferWaitsForTheThird` replaces the expected failure. For five minutes every change is `unavailable` or `unknown`, and no map gets the wrong record. The root goes on once the third voter is back.
