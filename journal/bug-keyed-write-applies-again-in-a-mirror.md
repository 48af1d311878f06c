# Bug. A keyed write applied again in a mirror

**Found by** a reading (by a model) of what the documents admit.

**How it showed.** A keyed put was repeated after its namespace had been moved, and undid a later write.

**Cause.** A mirror did not bring its source's idempotency keys.

**Fix.** `FeedKeys` lists them, and an import step keeps those of the versions that the mirror has. They come before the finish, under its witness, so a recovery cannot lose them unseen.
Only each key's SHA-256 is told, since whoever may read can ask. A mirror therefore looks a key up twice, by name and by digest. Both messages cover a move by mirror, and replace nothing.

**Other ways.** A cursor by name would tell the names, so pages go by the keys' ages. At first the pages were a mode of `Feed`. A test that counts the feed's pages failed, so they got a method of their own.

**Cost.** A request and an entry for each 1,000 keys, and one more lookup for a keyed commit in a mirror. Under `--keep-keys-for` a key's time begins again there.

**Test.** `TestKeyedWritesAreReplayedInAMirrorAndInItsMirror`.

**A refusal below level 2** was built, since a rolling upgrade gets either side there, and was undone. It stopped every scheduled mirror during a roll, and the safety copy before `upgrade finish`, and so cost confirmed data its second site. The bug stayed for older sources anyway.

A tester (a model) showed that de1d3e55's own command brings no keys between clusters at level 2, and that this build's repeat passed such a mirror in silence. The repeat now looks for the source's oldest thousand, and says so as the first run does. The rolling drill shows it.

A mirror of a mirror that lacked keys said nothing. Now a mirror that has got them all holds one more digest, which no key has, and `UsedKeys.was_mirror` tells the command to look for it.
Both cover a line of mirrors, and replace nothing. The mark ages as a key does, and an empty mirror gets none, so the note can be too careful. `TestAMirrorSaysIfAnyBeforeItLacksKeys` shows it.

**Still open.** A source below level 2 has no request that lists keys. One whose version was made with a key answers every reader just as one whose version was made without.
So the mirror must treat a repeat and a new write alike: apply both, or refuse every keyed write for ever. Nor do keys come into a cluster below level 2, from an unfinished mirror, or by de1d3e55's command. This build's command says so.
`TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell` expects it.

**A lead that was no bug.** A fingerprint leaves out `recursive`. But a folder's path is empty or ends in a slash, and a file's does neither: `TestNoPathServesBothAChangeToAFileAndOneToAFolder`.

## Closed, after 120cca21

The refusal is back, since what it cost has gone. This build runs only at level 2 or above, so a roll never takes either side below that, and an older source still has 120cca21's command.

- `mirror create` asks both clusters before it makes anything, and refuses one below level 2.
- The gateway refuses a finish that has no witness, which only de1d3e55's command sends. This build's command goes on with such a mirror, and brings the keys. The state machine keeps its rule for that finish, since logs hold it.
- A repeat fails for a finished mirror that lacks its source's keys. It is the check before a source is given up, and a note let that pass.

`old_feed.go` and every branch for older sources are deleted. A source that is itself an unfinished mirror is still taken: to mirror it is the only way to write again to what it has, once the original is gone. The new mirror has all that this source has, and the command says what that may lack.

**Tests.** `TestNoMirrorIsMadeFromOrIntoAClusterBelowLevelTwo`, `TestACommandThatBringsNoIdempotencyKeysCannotFinishAMirror` and `TestARepeatFailsForAMirrorThatAnOlderCommandFinishedWithoutIdempotencyKeys`, each with the real releases.
`TestMirrorsGoFromAndIntoTheLastReleaseByEitherCommand` shows what still works.

## An unfinished source needs `--force`

A tester (a model) showed that this still left a wrong answer between clusters of this build, with nothing forced. A mirror gets its keys last. So a job that had made version 1 at the original made a second version in a mirror of an unfinished mirror, and the only warning was a note.

Every run that would fill a mirror from such a source is now refused without `--force`, before it takes a place. A repeat on a finished mirror only compares, and needs none.
A finished source that may lack keys still gets just the note: it was forced or made by an older command, and its mirror answers a repeat as it does itself.

To bring each version's keys with it would spare the flag. But an unfinished mirror also lacks the names of removed snapshots and the ended branches, which belong to no version.

**Test.** `TestAMirrorOfAnUnfinishedMirrorNeedsForce`.
