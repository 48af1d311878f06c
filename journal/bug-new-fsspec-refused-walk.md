# New bug. `fs.walk` takes a refusal for an empty folder

**How it showed.** With a key that was revoked meanwhile, a walk just ended, even with `on_error="raise"`.

**Cause.** `Denied` is an `OSError`, which fsspec's walk passes over. And that does not hand `on_error` to the inner folders.

**Fix.** A refusal is raised, unless `on_error` says otherwise. The first fix raised in inner folders even for `"omit"` or a function, so `on_error` now reaches those.

**Tests.** In `python/tests/test_second_tries.py`: `test_a_walk_that_is_refused_does_not_just_end` and `test_a_walk_does_in_inner_folders_what_it_is_told_to_do_with_a_refusal`.

**Cost.** `walk` raises where it used to leave out what the key may not list.
