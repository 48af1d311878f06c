# A failed `ExitStack` published half a file

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** An inner context failed on leaving, and the outer file replaced the good one: in text mode, behind a compressor, through a cache or from `fsspec.open`.

**Cause.** A wrapper's `close` is judged by the exception that is being handled. An `ExitStack` leaves its outer contexts after its own handler has ended.

**Fix.** A writer also looks for the exception that any `ExitStack` above it is carrying. One that was there when the file was opened does not count, as before.

**What else was weighed.** To pass on the arguments of each `__exit__` would miss the wrappers that a program puts on itself.

**Cost.** One walk of the stack at each open and close. It reads a local variable of `contextlib`, and only Python 3.11 was tried.

**Test.** `test_a_stack_publishes_nothing_if_an_inner_context_fails_on_leaving`.

## Two more halves

The same tester suspected these.

- A file was opened in a handler, and its block raised the handled exception again. That counted as old, so the half was published. Now the exception that a wrapper's `__exit__` is given counts too. `test_a_block_that_raises_the_handled_exception_again_publishes_nothing` shows it. A wrapper that is written in C and put on by the program passes nothing on, so there it remains.
- A `finally` has another thread call `close`. That thread sees no exception, and the opener's thread may be handling one that has nothing to do with the file. So that `close` stays the writer's word that the file is whole.

A later tester (a model) showed that the exception which is raised again also goes unseen under `contextlib.closing`, and in a text file from simplecache's own `open`. [Another entry](bug-half-closed-without-its-exception.md) has the fix for those, and what is left.
