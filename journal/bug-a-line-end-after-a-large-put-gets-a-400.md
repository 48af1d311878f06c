# A line end after a large PUT got the next request a 400

Found by: the author (a model) of [the fix for small requests](bug-a-line-end-after-a-body-gets-an-unasked-400.md).

**How it showed.** A client sent CRLF after a PUT's body, and its next request got a bare 400. So it was after any PUT to the S3 door.

**Cause.** net/http kept such a connection, and passes over the line only after a POST.

**Fix.** After every PUT that has been read to its end, and whose reply has a length, the lean path takes the connection, as it does after a small request. The S3 door now gives its empty replies a length.

**What else was weighed.** A wrapper of the connection cannot do it, since net/http may have buffered the line with the body's last bytes.

**Left.** A PUT that is refused with over 256 KiB unread loses its connection anyway. One that is chunked or has asked first, and is refused unread, stays with net/http.

**Cost.** Each such PUT's connection changes hands twice. Not measured.

**Test.** `TestALineEndAfterTheBodyOfAPutIsPassedOver`.
