# pyarrow's destructor published half a file

Found by: a reading (by a model) of the journal and the limits.

**How it showed.** A buffered or compressed stream was dropped after an exception that was caught, and its half replaced the good file.

**Cause.** Its destructor calls `close` just as a writer does (journal 122).

**Fix.** The native stack tells them apart: Arrow's destructors all close through one exported function, `CloseFromDestructor`. Such a close is ignored, as a finalizer's is, so the file is dropped, and that is reported.

**What else was weighed.** To hold back every close from C++ would break `write_dataset`. The caller's bytecode shows only some destructors, and not one that runs inside a call.

**Cost.** One walk of the stack for each file, if pyarrow is loaded. It needs `backtrace`, which musl and Windows lack; only glibc was tried.

**Test.** `test_arrow_s_destructor_publishes_nothing` in `python/tests/test_given_up.py`.
