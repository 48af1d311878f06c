# 131. One question for a small copy, and none for full blocks

## The problem

A copy of one small file made two fresh queries, each checked by a second replica: a `Describe` for the head, and a list of its packs. Then all nine stores of each stripe read their whole shard.
A publish of full blocks waited for nine receipts, and then asked the same nine stores whether they still had the shards, although those had left after its last byte.

Copies also had the worst tail of any group, with a p99 of 1 to 3 s at 5,900 commits a second. One whose source was overwritten between its question and its entry was proposed once more, unchanged and so in vain, and was then spilled:
five entries, and a turn among the large commits. By arithmetic that befalls one copy in twenty in the busiest namespace, and more as the cluster slows.

## What was done

| change | saves, for each such commit |
| --- | --- |
| The list of references says at which version it was made. That is also the very state that the stores are asked about, where the head used to be a round trip older. | one query of two |
| It also says where the named blocks lie in each pack. Only the stores that a download would ask read those ranges. | 7 or 8 calls of 9 for a stripe, and 2 of 3 for copies |
| A small copy that is overtaken asks again and leaves at once, up to three times, before it is spilled. | five entries of seven |
| Receipts need no second word if no shard had left when the last byte came. | one round trip of three, and nine calls |

These were not timed one by one. Together with the new tables and upkeep, at 5,900 commits a second, the median copy went from 33 to 19 ms, where a small publish took 13.

## Why reading the range is enough

The promise is that the stores have read all of a commit's bytes since it was asked for, and that a copy needs no more stores than a read does. It never promised a margin: one sound copy of three was enough, and is now.
The short question is put only for ranges of at most 256 KiB, in at most 16 packs, against none of whose shards anything is known. Any other answer than "sound", or none in 100 ms, leads to the old question, which finds and reports what is lacking.

What is given up is a side effect. A copy no longer finds rot in the shards that it does not need. That is the scrub's work.

## Set aside

- **Letting a copy take a file that is younger than its question.** Its own commit has just confirmed it, but perhaps before the copy was asked for, and tests hold the promise to that.
- **Full blocks in the batch's entry.** They are one commit in a hundred, and their proposals now share the link's writes anyway.
- **Going round a silent store sooner than 3 s** when a long upload confirms its receipts. To go round means to write whole blocks again, so one pause of a store would cost gigabytes.
