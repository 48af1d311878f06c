# 293. What a mirror must be told

[Entry 280](280-testing-mirrors.md) left four things open. Only the chosen options were built.

## Deletions in expired versions

A skip brings what differs between two versions. A file that came and went between them is in neither, yet merges and a path's log go by it.

| option | why not |
| --- | --- |
| Count all skipped versions as forgotten ([292](292-files-that-came-and-went.md)) | Safe, and two lines. But every old branch that adds a file would conflict only in the mirror. It is the default until the pages have come, and stays for an earlier release. |
| Put them into the skip | A skip has two sources, the feed and a subtraction of listings, and an intent for a path that neither side has changes nothing. |
| Page by the index of versions | Expiry moves a deletion between three tables meanwhile, also to one that the pages have passed. |
| **Page through the dead files by path, then the forgotten folders, then the oldest version's changes** | Chosen. A deletion only moves forward in that order. |

The mirror takes a page only after the one before it, so a recovery in between leaves no hole. With each path's last deletion known, a conflict that a branch had answered in an expired version stays answered.

A throw-away test on real nodes made 90 random histories of 70 steps, with moves, rollbacks, conditions, Zarr's names, answered conflicts, branches of expired snapshots and killed runs.
It compared every path's log and every branch's merge on both sides. Two ended early, and **none of the other 88 differed**. Entry 280's test had 7 of 90, on other histories.

## A file that is lost for good

| option | why not |
| --- | --- |
| Leave the file out | It makes a version that never was, and another digest. |
| Leave out the versions that have it | One file of a million would cost a cited snapshot. |
| A mark in the file's or the block's row | Reads, `lost`, `status`, healing and the audit would each have to learn it. |
| **A pack whose shards were never written, and are all marked as missing** | Chosen. That is the source's own state, so all of those work unchanged. |

Three checks pass over such a pack, and only until the mirror is finished: the gate, a large commit's look for degraded packs, and the question to the stores.
The command goes on only at `damaged`, which takes the word of the stores or of the map, and after the source has shown that it still has the file. P177 said that a mirror has no version "whose bytes it lacks", and now says "bytes which its source has".

## Version numbers

| option | why not |
| --- | --- |
| Each source splits its range among its mirrors | Sound for any family. But with 128 shares, a mirror at 5,000 commits a second would stop after 45 days, and its own mirror after eight hours. |
| Count the mirrors, and step by the golden ratio | Far apart, with one number to keep. But a first mirror's first mirror would always meet the source's second. |
| **The source keeps the places that it has given, and draws one far from all** | Chosen. With n they are 10¹²/n apart, where chance gave none. A quarter or more of all places qualify, so strangers still meet rarely. |

It rides on a read-only transaction, which a reader's key may begin, and the mirror's ID carries the place, so the root and recovery did not change. A reader who takes 10,000 places only brings chance back.
A recovered root may have forgotten a freed name, and now wants `--reuse` for a mirror.

## Removed snapshots of an earlier release

Its listing passes over them, and only a page's `next` can name one, once in 1,000 rows. But it answers "has been removed" to a name.
So the command refuses such a source until the names are given, or are said to be none, and checks each. To refuse all new snapshots in such a mirror would be certain, and would leave format 1 no way to go on.

## What is left

[The known issues](../docs/mirrors.md#version-numbers-afterwards) have it: all needs a word that the source cannot give.
