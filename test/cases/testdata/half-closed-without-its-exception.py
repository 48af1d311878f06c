# Suspected by an independent tester (a model) of the clients and connectors.
"""P78: half a file is never published.

Trigger, with no fault: a job fails, and its `finally` gives another thread (a) a function that closes the file, or (b) the
`close` of an `io` wrapper of its own.

Cause: none of the library's code runs in the thread that has failed."""

import io
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
client.create_namespace("tiles")
fs.pipe({f"tiles/{case}": b"whole" for case in "ab"})


def fail(file: Any, closer: Callable[[Any], Any]) -> None:
    try:
        file.write(b"half")
        raise ZeroDivisionError
    finally:
        ThreadPoolExecutor().submit(closer(file)).result()


attempt(lambda: fail(fs.open("tiles/a", "wb"), lambda file: lambda: file.close()))
attempt(lambda: fail(io.BufferedWriter(fs.open("tiles/b", "wb")), lambda file: file.close))
left = fs.cat("tiles/*")
verdict(b"half" not in left.values(), f"there are {left}")
