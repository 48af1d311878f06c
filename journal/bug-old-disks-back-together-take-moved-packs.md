# Putting three stores' own disks back at once made other files unreadable

Found by: an independent tester (a model) of the core, as a lead.

**How it showed.** Three of four stores ran on empty disks, and `status` said `PACKS_LOST` and to bring the disks back. Once all three were swapped, a file that had been readable was `damaged`.

**Cause.** Repair had rebuilt its pack from the fourth store, wholly onto the three disks that stood in. To take those out together is the loss of three disks. Any file that was written meanwhile is in the same danger.

| on real processes, two runs each | outcome |
| --- | --- |
| All three together | In one run, one file of 16 was lost. Its bytes were on all three disks that had stood in, and on no other. With one of those back, it read again. |
| One at a time, 15 s apart | Every file read from the first swap on, and `status` had no problem. |

**Still open.** No fix was built. The advice now says to go one at a time and to keep the disks that stood in. By the time that a node could object, those disks have left it. Nothing on them is erased.

**Test.** `TestStoresOwnDisksThatComeBackTogetherCostNoFileOfThoseThatStoodIn` is expected to fail.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: every disk of the pack is taken out at once, which is beyond its protection. So the promises end here, and it is no longer listed as a bug.
`TestAFileOfDisksThatStoodInAndLeftTogetherIsReportedLostUntilOneIsBack` replaces the expected failure. The file is `damaged`, `status` says `PACKS_LOST`, the older file reads, and one disk that is put back heals it.
