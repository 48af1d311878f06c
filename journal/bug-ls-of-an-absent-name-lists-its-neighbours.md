# `ls` of an absent name listed those that begin with it

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A job that deletes what `ls run1` gives deleted `run10` when it was run again.

**Cause.** Python and the command line fell back on a prefix, on purpose.

**Fix.** It is the folder or the file, or `not_found`.

**Cost.** Neither lists a bare prefix any more. The API's `List`, Go's `Files` and S3 do.

**Test.** `TestAPathAtWhichThereIsNothingIsNotFound` in `internal/cli`, and `test_an_address_is_the_file_or_the_folder_of_that_name`. Each had asserted the fallback, and now asserts the error.
