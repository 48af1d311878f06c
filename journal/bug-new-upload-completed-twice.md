# New bug. One multipart upload is committed twice

**How it showed.** Two overlapping CompleteMultipartUpload of one upload both made a version, so a retry could undo another writer's PUT. Complete and Abort could both succeed.
A repeat that named other parts got 200 for the first's object, and one that came after an overwrite got `NoSuchUpload`. A PUT into the bucket `NS--UPLOAD-ID` got 200 for an object that nobody could read.

**Cause.** The door committed the object, and then aborted the upload in an entry of its own, whose failure it ignored.

**Fix.** The put is marked `completes`. The log applies it only while the upload is open, and ends the upload in the same entry: that of the commit, of the write to a transaction, or of a spill's version.
The upload's fate keeps the version and the ETag, and answers a repeat that names the same parts. An upload takes only paths that are numbers.

**Tests.** `TestRequestsThatRaceOrAreRepeatedUndoNothing` (`twice`, `either`, `repeated`, `no-bucket`), `TestAnUploadEndsInTheEntryThatAppliesItsPut`, `TestOfTwoSpillsThatCompleteAnUploadOneCommits`.

**Cost.** One entry fewer. **The log, the rows and the wire change:** `Change`, `Transaction`, `Fate` and `Listing` each have a field 110, and a write to an upload under a path that is no number is refused.
A repeat gets `NoSuchUpload` once the fate is forgotten, a day or more after the upload began.
