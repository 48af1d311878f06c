# A failed `ExitStack` published half a file

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** An inner context failed on leaving, and the outer file replaced the good one: in text mode, behind a compressor, through a cache or from `fsspec.open`.

**Cause.** A wrapper's `close` is judged by the exception that is being handled. An `ExitStack` leaves its outer contexts after its own handler has ended.

**Fix.** A writer also looks for the exception that any `ExitStack` above it is carrying. One that was there when the file was opened does not count, as before.

**What else was weighed.** To pass on the arguments of each `__exit__` would miss the wrappers that a program puts on itself.

**Cost.** One walk of the stack at each open and close. It reads a local variable of `contextlib`, and only Python 3.11 was tried.

**Test.** `test_a_stack_publishes_nothing_if_an_inner_context_fails_on_leaving`.
