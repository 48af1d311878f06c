# New bug. Five small wrong answers at the S3 door

| how it showed | cause | fix | test, in `TestARequestGetsWhatItAsksForOrAnError` |
| --- | --- | --- | --- |
| An empty `versionId` read, copied or deleted the newest version. In a delete of many keys, a condition that was empty, misspelt or given twice was dropped. | Empty meant absent. | They are refused, as in headers (bug 24). | `blank` |
| A body in chunks, whose `x-amz-content-sha256` did not say so, was stored with its chunks' lines. | Only that header was looked at. | It is refused if `x-amz-decoded-content-length` is not its length. | `framed` |
| A PUT with no length got 200, and emptied the object. | HTTP takes it to have no body. | It gets 411, as on S3. | `unmeasured` |
| A checksum that was empty, or came with a copy or a repeated completion, was not checked. | Nothing looked at it. | The first two are refused, and the last is checked. | `summed` |
| A version that was retained got `NoSuchVersion` while others expired. | It was looked for in the oldest version, which had expired by then. | It looks again, and after five times says 503. | `churning` |

**Cost.** `curl -X PUT` of an empty object needs `-d ''`.
