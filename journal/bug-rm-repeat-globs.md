# A repeated removal took its name for a pattern

Found by: a reading (by a model) of the journal and the limits.

**How it showed.** `fs.rm("ns/scan[1].tif")`, run again, deleted `scan1.tif`. `mv`, `cp`, `get`, `put` and `cat` expanded alike.

**Cause.** A path was a name if it existed, and else a pattern (journal 106).

**Fix.** Only a part of a path that has a `*` is a pattern. `rm` and `mv` refuse one that is also a name and matches others, since its repeat would remove those. `docs/python.md` has the table.

**What else was weighed.** 

| option | result |
| --- | --- |
| No patterns at all | It breaks `rm("tmp/*")`, which is everyday use. |
| `?` and `[` are names in every call | fsspec's abstract suite wants `fil?1` and `file[1-2]` to match in `cp`, `get` and `put`. So just those two forms still do there, and are refused if they would replace a file. |
| Refuse an absent name that matches others | The first write of `bands[1,2].zarr` would fail, where `FileNotFoundError` lets it succeed. |

A first try left `mv` with the looser rule, since it is built on `cp`. The new test caught that. It also took what `glob.escape` makes for a name, which a tester found.

**Cost.** `rm`, `mv` and `cat` of `x[12]` or `x?` need `fs.glob`, as their error says. `cp`, `get` and `put` of an absent name with `?` or a range can still copy a neighbour to a new place.

**Test.** `python/tests/test_absent_names.py`. Three older tests removed by such a pattern or by a name with a star. They now use `fs.glob` and `[*]`, and one also asserts the refusal.
