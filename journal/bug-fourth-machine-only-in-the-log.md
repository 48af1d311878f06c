# The root went on from disks that had a fourth machine only in their logs

It was what was left of `commit-before-the-first-naming`.

Found by: `TestRootDisksFromBeforeItsFirstSetWaitForTheFourthMachineThatTheyKnowOf`, which failed once in a whole test run.

**How it showed.** Two of the root's disks went back to images from just after a fourth machine had joined, and the third voter had been away since. The root went on without a namespace whose creation it had acknowledged.

**Cause.** A restarted root voter that knows no set asks every node only if its saved map has four machines. The map is saved a moment after the log has the join, and the images had fallen in between.
In 180 runs on a crowded machine the namespace was lost 6 times, and each time an image's map lacked the machine.

**The rest of its kind.** Each voter went by its own map. With one image from before the join and one from after it, the first went on, and made a majority with a third voter that had only been cut off. The model showed that once it had voters whose maps differ.

**Fix.** A fourth machine is admitted only once a majority of the root's voters have saved a map with it (`saveGrowth`). And a voter's answer to a probe says whether its map is large enough for notaries, which makes the asker wait for that map (`knowOfMoreMachines`).
A group without a set hears from every voter, so one disk that knows is enough. A majority must save it, since one of those may come back empty.

| set aside | why |
| --- | --- |
| Count the joins in the rows and the log | A join that was never committed would be waited for, under a name that no map has, so neither `status` nor `node rm --force` could name it. |
| Have every meta node save the map | Nodes that join together would wait for each other. |

**What is left** is the proof's case: all three disks are from before the fourth machine was admitted. A voter whose disk has no room for the map is done without, as for every other saving of it, since more machines are the way out of a full cluster.

**Found in review.** A sponsor at first remembered only that it had once had such a map saved. But a cluster that shrinks to three machines gives its set up, and its next fourth machine
met the same gap. The sponsor now remembers which machines were saved, and waits again unless four of those are left (`mayHaveGrown`). That was found by reading, and no loss was reproduced.
A reader also noted two more gaps, which are closed, and of which no loss was reproduced either. Two of four voters were enough, though they might be a voter and its successor; it now takes three.
And a voter that had no room was remembered as one that had saved the map, so no later join asked it again (`askMajority`).

**Cost.** The first join that a node sponsors waits for one more sync.

**Tests.** The first test takes its images at once again, and also demands that they have the machine. `TestOneVoterThatHasHeardOfAFourthMachineMakesTheOthersWait`, the clause `go-by-the-own-map`, and `KNOWERS` in `model/notary.pml`.
