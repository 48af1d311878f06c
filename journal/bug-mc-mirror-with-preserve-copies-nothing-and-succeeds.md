# `mc mirror --preserve` copied nothing, and succeeded

Found by: an independent tester (a model) of public bug reports.

**How it showed.** mc printed one error, copied nothing and exited with 0.

**Cause.** minio-go adds `metadata=true` to its listing. S3 passes over what it does not know, and the door refused it, since to drop a request for a lock or for encryption would be to lie.

**Fix.** That reason holds only for requests that ask for something. A read now passes over any parameter that has a value and means nothing to S3, and every request passes over those that begin with `x-`.
Still refused are a subresource of S3's that is not served, a parameter with no value, which is how a new subresource would be spelt, one that belongs to another operation, and anything unknown on a write.

**What else was weighed.** To allow `metadata` alone would leave the next tool's extension, and browsers' cache breakers, refused. To pass over everything would answer `GET ?lifecycle` with a listing.

**Test.** `TestOtherToolsWorkOnFilesFromANativeDoor/minio`, and the refusals in `whatIsNotSupportedIsRefused`.

**That fix was half of it.** A tester (a model) ran the real mc from a bucket to a folder, and it still copied nothing. With `--preserve` it sends `X-Amz-Tagging-Directive: ACCESS` with each read, which asks MinIO for the tags. No object has any here, so that value is now taken, and the same test sends it.

The fix had also let `GET /a?VersionId=v1` return the newest version. A parameter that differs from a known one only by case, hyphens or underscores is refused again.
