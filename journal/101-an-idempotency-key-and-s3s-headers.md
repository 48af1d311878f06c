# 101. An idempotency key and S3's headers

**Problem.** A job wrote an object into a transaction through the S3 door, and committed under an idempotency key. Run again with another `Content-Encoding`, it was told "replayed", and the first header stayed.
The fingerprint left out the five headers of that door's objects ([the earlier entry](bug-new-copy-drops-s3-headers.md)).

**Why it had stayed.** Keys are kept for ever. One that was stored without the headers would refuse its own true repeat, if the fingerprint now had them.

| option | verdict |
| --- | --- |
| Put the headers into the fingerprint above level 0, and take a match with either form | A new key made without headers would equal the old form of a repeat with them, so the hole would stay. |
| The same, with a flag on the key | A transaction that is open across the upgrade has a sum of both forms. To overwrite one of its files takes out a digest that was never put in. |
| Compare with the version that the key made | It may have expired, and the work has no bound. |
| A second sum, of these headers alone, compared when both sides have one | Chosen. |

`Transaction.door_headers` starts with the first file that is written above level 0, and `Key.door_headers` keeps it. A plain commit has no such files, and stores one zero byte, so that a repeat through S3 with headers is refused too.
The fault that the two fields cover is a wrong "replayed". They replace nothing, since the old fingerprint must stay as it is. A commit without a key stores nothing more.

**What is not compared.** The headers, if the key or the transaction's first file is from level 0: nobody summed them then, and to refuse would break true repeats.
Nor `mtime`, since a job that runs again writes its files again; nor the ETag and checksums, which follow from the bytes and from the SDK's defaults.

**Tests.** `TestAKeyComparesTheHeadersThatEachPathEndsWith`, `TestATrueRepeatIsReplayedAcrossTheRiseFromLevelZero`, and `door` in `test/s3`. The seeded model's repeated jobs now draw such headers.

**A slip in the model.** It draws some commits from earlier ones, so seed 4033 sent a write with such headers again as a plain commit with a key, and the machine did not count them. No door makes that entry: the S3 door refuses idempotency keys, and a native put is marked. The model now drops the headers when it reuses a change.
