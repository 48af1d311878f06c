# A reply that was cut in its headers was believed

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A read of the last 100 bytes gave the first 100, and a put returned version 0.

**Cause.** `http.client` takes the end of the stream for the end of the headers.

**Fix.** A line without its end is a broken connection. A 206 must have its range. Python and Go both refuse a message whose end only the connection's marks; Go had taken such an empty body for a reply of zeros.

**Cost.** A proxy must keep `Content-Length`, or send chunks.

**Test.** `test_a_reply_that_is_cut_in_its_headers_is_not_believed` in `python/tests/test_one_version.py`. `TestAReplyWhoseEndCannotBeToldIsNotBelieved` in `client`.
