# New bug. A presigned URL opens more than was signed

| how it showed | cause | fix | test, in `TestARequestGetsWhatItAsksForOrAnError` |
| --- | --- | --- | --- |
| Whoever could choose the file name in a version 2 URL could read any object that its signer could, for ever. | Version 2 signs lines of unescaped text. A `Content-Type` in the query could swallow the real ones, and leave the name's lines as the expiry and the path. | No header may hold a line feed. | `forged` |
| A version 2 URL for a prefix listed the whole bucket. | That version does not sign a listing's parameters. | It opens no listing. | `prefixed` |
| A version 4 PUT that was signed for `image/png` stored `text/html`. | Of two `Content-Type` headers, the last was checked and the first was kept. | It must be given once, as must a checksum. | `typed` |

**Cost.** To presign a listing, boto3 needs `signature_version="s3v4"`.
