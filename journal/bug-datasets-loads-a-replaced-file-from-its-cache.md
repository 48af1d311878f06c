# Hugging Face's `datasets` loaded a replaced file from its cache

Found by: an independent tester (a model) of public bug reports.

**How it showed.** A table was loaded with a `DownloadConfig`, replaced by a commit, and loaded again. The second load gave the old rows, with no warning.

**Cause.** `datasets` names its copy by the URL and by the `ETag` or `etag` in fsspec's `info`, which s3fs and gcsfs give. Varve's had neither.

**Fix.** Every file's entry has both, in `info` and in listings. The value is made of the version that wrote the file, its number among a branch's writes, and its time.

**What was tried first.** The file's own etag, which is a digest of its contents. Listings lack that, and `filecache::` makes its `info` from a listing, so the test failed through that layer. To list every block's hash would slow each `ls`.

**Cost.** A file that is written again with the same bytes is fetched again. `fs.ukey` is still the digest of the contents, and only that serves as `if_etag`.
With no `DownloadConfig`, `datasets` 5.3.0 asks no file system for a tag when it downloads, and is stale over s3fs too.

**Test.** `test_info_tells_that_a_file_has_changed`. `datasets` 5.3.0 itself was run by hand, on a namespace and on a branch.

**Why no file system can mend the plain call.** A second tester replaced a table between two loads, with `datasets` 5.3.0:

| `load_dataset` | `varve://` | s3fs | `memory://` |
| --- | --- | --- | --- |
| plain | old rows | old rows | old rows |
| with a `DownloadConfig` | new | new | old rows |
| with `streaming=True` | new | new | new |
| with `download_mode="force_redownload"` | new | new | an error |

The builder's own `DownloadConfig` has `use_etag=False`. With that, `get_from_cache` returns the copy that it has under the URL before it calls the file system.
The URL is a name that `glob` gave. Only a `glob` that answered with `tiles@v7/…` could change it, and every program that takes the folder off such a name, or writes to it, would break.
So it is listed where the promises end.
