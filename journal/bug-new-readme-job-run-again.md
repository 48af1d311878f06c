# Bug. The README's Python job failed when it was run again

**How it showed.** The example says "one commit, even if the job is run again". The second run raised `FileExistsError` from Zarr. With `mode="w"`, as docs/python.md had it, it raised `Invalid`.

**Cause.** With `mode="w"` Zarr calls `rm` on its store in every run. Varve's file system sent that deletion only if it found files. So the second run asked for a deletion that the first had not, and the key refused other changes.

**Fix.** A first fix only had the examples delete the store themselves, which left every other job refused. Now a recursive `rm` at a transaction's address is sent even if the folder is empty, and the README has `mode="w"`.
It then raises no `FileNotFoundError`, since an error would say that nothing was applied. Elsewhere it still does.

**Tests.** `test_a_job_that_overwrites_a_zarr_store_can_be_run_again`, and `test_the_job_in_the_readme_can_be_run_again`, which runs the README's own text twice.

**Attacked.** The same job in `fs.transaction`, with a key, was still refused on its second run. The rule now holds there too (`test_a_job_that_clears_its_folder_in_an_fs_transaction_can_be_run_again`).
A pattern or a list of paths still asks for just the files that it finds.

**Cost.** One more write to the transaction for each such `rm`. As with any deleted folder, a file that another commit adds there meanwhile is a conflict.
A job whose key was first used with the older library may be refused when it is run again with this one, with nothing applied.
