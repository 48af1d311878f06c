# Chunks rest on their array's metadata

## The problem

One transaction wrote rows 2 and 3 of a Zarr array, while another made the array anew with square chunks. They wrote different paths, so both committed, and the rows' chunk was read as a square: wrong values, and no error.
It is write skew. Snapshot isolation allows it, but arrays are what Varve's transactions are for.

## Options

| option | verdict |
| --- | --- |
| Track what a transaction reads | No. Every read would be a write to the log, and a job that merely looked at a busy file would lose. |
| Have the Python library add a condition | It leaves out S3, the command line and every other Zarr library. |
| Parse the metadata, and conflict only if the grid changes | The log has no file's bytes. |
| Go by the names `zarr.json` and `.zarray`, in the commit's check | Chosen. It is behind every door. |

## The rule

A transaction or a branch conflicts if the nearest such file above a path that it wrote or deleted has changed since its base. "Nearest" counts a file that the newest version has, that has come or gone since the base, or that the
transaction has written. So a removed array conflicts, and a group's attributes disturb no array in it, new or old. A large commit in one request has no base, and follows the newest version as before. The rule applies from level 1.

**The other order.** If the chunks come first, a replacement that deleted the folder already lost to them, by its claim. Through S3 or `sync` an array is replaced key by key, with no claim, and the late chunk survived under the new metadata.
So a transaction that deletes the metadata, or overwrites it and writes a path that rests on it, now claims the folder. The first thought was to claim for any write of the metadata. But a group's `zarr.json` cannot be told from an array's, so each consolidation
would have lost to every chunk in the store. One that overwrites only the metadata, with another grid, is therefore not caught, and nor is a plain commit of that file. Either also spoils the chunks that were there before, race or none.

That claim let `ours` delete the chunks of others, and has become a guard that can only conflict: see [journal 124](124-testing-the-doors-and-the-machines.md).

**Choosing a side.** `ours` would put our chunks under their metadata, or our metadata over their chunks, unless the folder is claimed and so becomes ours as a whole. Only then does it override. `theirs` could have left out all that we wrote under the array,
but would then drop paths that no conflict had listed, plain files beside a group among them. So it stays a conflict. To write the metadata again answers it, as for any path, which lets a branch get past a change of attributes.

**During a large commit's check.** A commit that changes such a file has the check begin again, if that has passed an intent which rests on the file. To begin again for every such change was simpler, but a group whose `zarr.json` is busy would have kept
a large commit to its arrays from ever ending. So the arrays beneath are stepped over, one seek each, up to 256.

## Cost

A plain commit pays nothing unless a large one is being checked, and then a look at each name's ending. A transaction pays nothing if no commit has come since its base. Otherwise it pays six look-ups for each folder above what it wrote, once in each piece:
with one file three folders deep its commit's counted work goes from 22 to 46, and with a hundred from 913 to 937. By the clock that was within the noise of a shared machine, at 25 to 45 µs for the one file.
A version number in the header for the last change to any such file would spare namespaces without Zarr even that, and was not worth a replicated field.

## What the model found

The seeded model has the rule, and a suite whose paths include these names. Over 30,000 seeds it found conflicts that should not have been, and no commit that should have lost:

- With `ours`, a file was listed before the check came to the claim that overrides it. A new claim now takes such files out of the list, and a check that waits for a repair does not give up early on them.
- A file that came into being during the check became the nearest, while the one above it stayed listed. The first change to a file now always counts.

Reading the first fix showed a worse case than any seed had: a list that is full has dropped other conflicts, so to empty it could have let the commit through. A full list stays.
The suite also showed a gap in the model itself, which took an answer of the stores to count after the check had begun again.

`lab/check` has an array too: transactions write its chunks while plain commits replace its metadata.
