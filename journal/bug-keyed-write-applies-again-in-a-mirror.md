# Bug. A keyed write applied again in a mirror

**Found by** a reading (by a model) of what the documents admit.

**How it showed.** A keyed put was repeated after its namespace had been moved, and undid a later write.

**Cause.** A mirror did not bring its source's idempotency keys.

**Fix.** `FeedKeys` lists them, and an import step keeps those of the versions that the mirror has. They come before the finish, under its witness, so a recovery cannot lose them unseen.
Only each key's SHA-256 is told, since whoever may read can ask. A mirror therefore looks a key up twice, by name and by digest. Both messages cover a move by mirror, and replace nothing.

**Other ways.** A cursor by name would tell the names, so pages go by the keys' ages. At first the pages were a mode of `Feed`. A test that counts the feed's pages failed, so they got a method of their own.

**Cost.** A request and an entry for each 1,000 keys, and one more lookup for a keyed commit in a mirror. Under `--keep-keys-for` a key's time begins again there.

**Test.** `TestKeyedWritesAreReplayedInAMirrorAndInItsMirror`.

**Below level 2** a cluster neither tells keys nor takes them, and the command only said so. Now it refuses, since a rolling upgrade gets either side there. That also removed its second way to finish.
The cost: de1d3e55 is no source until it has been upgraded, and each run asks the mirror's cluster for its level. Tests: `TestAMirrorOfASourceBelowLevelTwoIsNeitherBegunNorFinished`, and the rolling drill.

A tester (a model) showed that de1d3e55's own command brings no keys between clusters at level 2, and that this build's repeat passed such a mirror. The repeat now looks for the source's oldest thousand, and is a `conflict` without them. The drill shows it.

**Still open.** Releases before de1d3e55 have no request that lists keys, and no rolling upgrade. A source whose version was made with a key answers every reader just as one whose version was made without.
So the mirror must treat a repeat and a new write alike: apply both, or refuse every keyed write for ever. To refuse the source would end the only upgrade from format 1. The command says so.
`TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell` expects it. de1d3e55's command could be refused at its finish, and is not, since that release's clients are to keep working.

**A lead that was no bug.** A fingerprint leaves out `recursive`. But a folder's path is empty or ends in a slash, and a file's does neither: `TestNoPathServesBothAChangeToAFileAndOneToAFolder`.
