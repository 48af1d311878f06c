# A range through S3 got the whole object

Found by: an independent tester (a model) of the record of clients' requests.

**How it showed.** An empty object was replaced during a ranged read. The reply was 200 with all of the new one, which boto3 handed on as the range.

**Cause.** The door dropped the range for an empty object, and looked the key up again.

**Fix.** It answers from its first look. The same search found that a range whose end is beyond 2^63 was ignored, with the same result; it is now clipped, at every door. In Go, a `Length` near the greatest overflowed, and a reply's etag was not compared with `IfMatch`.

**What else was weighed.** The second look after a failed `If-Range` stays: the whole of any version is a right answer to that.

**Cost.** None.

**Test.** `TestARangeIsNeverAnsweredWithOtherBytes` in `test/s3`, and `client/whole_replies_test.go`.
