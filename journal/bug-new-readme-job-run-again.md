# Bug. The README's Python job failed when it was run again

**How it showed.** The example says "one commit, even if the job is run again". The second run raised `FileExistsError` from Zarr. With `mode="w"` it raised `Invalid`.

**Cause.** Zarr deletes a store only if it finds one. So the second run asked for a deletion that the first had not, and its key rightly refused other changes.

**Fix.** The examples delete the store themselves, in every run. The library is unchanged, so a job that relies on `mode="w"` is still refused on its second run, with nothing applied.

**Test.** `test_the_job_in_the_readme_can_be_run_again` runs the README's own text twice.

**Cost.** None.
