# 178. Batches over slow links

## The problem

`ReadFiles` turned thousands of small downloads into a few replies of 2 MiB, eight at a time. Those are messages, and two rules for messages had been made for small ones.
A reading of the code suggested both failures, and real processes behind a throttled link showed them.

1. The Go client gave a whole message 20 s, though `AnswerTimeout` is documented as the wait for the next byte. So under about 7 Mbit/s `get -r` of small files could not finish.
2. A door holds 48 MiB of replies that are not yet taken, at most 36 for one key, and refuses the rest at once. Three slow readers fill that, and the others run out of retries.
   A lab's jobs share a key, and so do all anonymous readers of a public namespace.

## What each change gained

| change | trial | before | after |
| --- | --- | --- | --- |
| Each read of a long reply begins the wait anew | one `get -r` of 80 files of 200 KB, at 4 Mbit/s | "has stalled", after 43 s | done in 32 s, the link's own time |
| A batch takes an eighth of its key's room, and at least one file | 12 of 1,000 files of 16 KB, on 48 Mbit/s in all | 8 end as `overloaded` | all done in 35 s |
| The room is looked at again before the reply leaves | 30 of those, started together and watched for 50 s | 1 ends as `overloaded` | none does |

Each figure is of one run. In the last, one reader gave up on a gateway that showed "no sign of life", with 240 streams on that link. That rule is older than batches, and was left alone.

Fast readers hold their replies for milliseconds. With seven batches in flight the next may still have 2.7 MiB, so a lone `get -r` is not held back.

## What was set aside

| option | why not |
| --- | --- |
| Have clients halve a batch that is refused | Go, Python and every other client would each need it, and the gateway would have read the files for nothing. Not built. |
| Count a batch among the downloads, which have 256 MiB and wait | It only moves the limit to a dozen readers. Not built. |
| Shorten a listing's pages by the same rule | Built. A listing of 10,000 files beside the 30 readers succeeded either way, in 39 s without it and 42 s with it. |

## What is left

A file of over 32 KiB still needs room for itself. So about 150 slow streams of one key at one gateway, on files of 256 KiB, meet refusals.
