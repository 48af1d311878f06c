# New bug. An fsspec call of several requests undoes a write, or mixes versions

| how it showed | cause | fix |
| --- | --- | --- |
| Two writers appended to a file that a branch or a transaction had written. Both succeeded, and the first one's bytes were gone. | Such a file has no version, so the append had no condition. | It has one on the etag. |
| A move of such a file to another namespace deleted a write that came after the copy. | The same. | The same. |
| A move out of a version to another namespace raised `Invalid`, and had made the copy. | The delete was refused only after that. | It is refused first. |
| `cat_ranges` gave one range of a file's old contents and one of its new. | Each range was a read of its own. | It pins a version, as `cat` does. |

**Tests.** `python/tests/test_races.py`.

**Cost.** The log had a condition on the etag for S3. The native `Change` now has it too, as `if_etag` (205), **so the wire changes**, and the log does not. `cat_ranges` takes one more request, or three where versions expire.
