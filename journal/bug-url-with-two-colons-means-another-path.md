# A URL with `::` meant another path

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** `fsspec.open` of `scores::v2.csv` read and replaced `scores`. A new Zarr store in `run::2/` deleted `run/`.

**Cause.** fsspec takes `::` for a chain, and gives the rest to the file system as an option, which was ignored.

**Fix.** Varve wraps no other file system, so a chain that goes on after it is refused.

**Cost.** Such a path needs the file system's own methods, or a `Client`.

**Test.** `test_a_url_with_two_colons_is_not_taken_for_its_start`.
