# AWS's CRT could not read an empty file

Found by: an independent tester (a model) of public bug reports.

**How it showed.** PyTorch's S3 connector, and so Mountpoint, failed on any folder with a `_SUCCESS` file, with `AWS_ERROR_S3_MISSING_CONTENT_RANGE_HEADER`.

**Cause.** The CRT begins every download with a range. S3 refuses that for an empty object with 416, and the CRT goes on if the error's `ActualObjectSize` is 0.
The library that writes Varve's errors leaves a size of 0 out. An earlier fix had answered 200 instead, which satisfied a script that imitated the client, and not the client.

**Fix.** The door answers as S3 does, with a document of its own that has the size. A range of the last bytes still gets 200, since HTTP calls that one satisfiable.

**What failed.** The first attempt only went back to 416. The test of the error's document showed that the size was missing.

**Test.** `TestOtherToolsWorkOnFilesFromANativeDoor/crt` uses the real CRT, and `TestWhatEachSDKSendsMeansWhatItDoesToS3/void` holds the replies.
