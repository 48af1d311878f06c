# 421. Large transfers: a lent buffer, a whole stripe, and one reading

The figures are those of [420](420-beside-minio.md). Each change touches rows of its own, so each row shows one change.

## A put's MD5 runs beside the storing

One put of 64 MiB took 230 ms: about 100 for its MD5, and only then the coding, sending and syncing. The MD5 had 256 KiB of copies to work from, so it held the reading back.
Now the upload lends the block's own buffer, and the MD5 lags in that while the shards leave. One stream went from 275 to 464 MiB/s. Twelve, which are bound by the cores, gained 5% from the copy that is spared.
A client that sends `Content-MD5` gains nothing, since its block may not be stored before that is checked.

Not built: sending data shards before the block's end, since their receipts would be older than the last byte, and the stores would read them back. MD5 in SIMD lanes needs many streams on one gateway.

## A block with a store away is read across its stripe

A slice of 2 MiB on a missing shard took 12 MiB from the others, which were then fetched again for their own slices. With two of ten down that doubled the bytes.
Such a block is now fetched whole, if the flow has room for twice its size, and checked by its slices' hashes. Otherwise, and after any failure, it goes by slices as before. The rate went from 1,470 to 2,280 MiB/s, which is that of a healthy cluster. Ranges within a block do not gain.

## A copied part is not confirmed

Each part of 8 MiB had the stores read its whole block of 64. But a part publishes nothing, the gateway has just read its bytes for their MD5, and the completion has all blocks read (rule 3). Without that question the rate went from 780 to 1,090 MiB/s.

## What is left

A profile of parallel puts has MD5 at 17%, the stores' receiving and writing at 24%, the gateway's sending at 18%, and its reading at 12%. Parts add the completion's read-back, which is 7% and is promised, and a file for each shard of 1.3 MiB.
Nothing there is large. The next real step is a cipher that uses VAES, which Go's library lacks.

**`bulk.json` was not shown to hold** (but see [426](426-small-publishes-beside-large-blocks.md)). Its one run, at a load of 300 on 32 cores, had no failure or wrong answer, and a p99 of 1.5 s for the small publishes. It had missed its 50 ms before too. It uses the native API on a healthy cluster, which none of these changes touches.
