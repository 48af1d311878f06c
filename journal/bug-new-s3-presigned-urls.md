# New bug. A presigned URL opens more than was signed

| how it showed | cause | fix | test, in `TestARequestGetsWhatItAsksForOrAnError` |
| --- | --- | --- | --- |
| Whoever could choose the file name in a version 2 URL could read any object that its signer could, for ever. | Version 2 signs lines of unescaped text. A `Content-Type` in the query could swallow the real ones, and leave the name's lines as the expiry and the path. | No header may hold a line feed. | `forged` |
| A version 2 URL for a prefix listed the whole bucket. | That version does not sign a listing's parameters. | It opens no listing. | `prefixed` |
| Whoever chose the file name could end it in `&versionId=v1`, move that into the query, and open an older version. | The signed text is that of a URL which was made with both. | Version 2 takes no version ID beside a `response-…` parameter. | `presigned_urls_open_nothing_else`, with boto3 |
| Whoever held a version 2 URL could drop a `response-…` parameter but the first, and so get as `text/html` what its signer had made `text/plain`. | The one before it could swallow it, with the same signed text. | No signed value may hold `&response-`. | `swallowed` |
| A version 4 PUT that was signed for `image/png` stored `text/html`. | Of two `Content-Type` headers, the last was checked and the first was kept. | It must be given once, as must a checksum. | `typed` |

**Cost.** To presign a listing, or a version under a file name, boto3 needs `signature_version="s3v4"`.
A file name can still bring another `response-…` parameter, such as a type. It opens the same bytes, in the same sandbox, which no parameter can lift.
The signed text is that of a URL which was made with both, so the door must serve both or refuse both. Nor can it go by quotes around the name, which the name can bring too.
To refuse a second `response-…` parameter was tried. It closes the hole, and `swallowed` then fails on "the URL as it was made": every URL with a name and a type, as boto3 makes them by default, gets 403, also those that have been handed out already.
That is worse than a header which gives no more bytes and runs nothing, so it was undone. A signer who takes names from others can use version 4. It is the README's `header-in-a-file-name`, which `swallowed` shows.

**Attacked.** The rule on `&response-` held, by reading: a parameter cannot be folded into another's name, a second value or the path. It also refuses a file name that truly has those letters.

That hole has since been closed: [version 2 takes no such parameter](100-what-each-sdk-sends.md#smaller-ones).
