# New bug. A job that dies publishes half files if warnings are errors

**How it showed.** Under `python -W error`, a job died of an exception with three files of fsspec's open. Two were published as far as they had got.

**Cause.** At Python's exit each open file is discarded with a warning. The first warning raised, so the others were left to be published as they were dropped.

**Fix.** Each is discarded whatever the others raise.

**Tests.** In `python/tests/test_warnings.py`: `test_a_job_that_dies_publishes_no_half_although_warnings_are_errors`.

**Cost.** None.
