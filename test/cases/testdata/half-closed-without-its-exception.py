# Suspected by an independent tester (a model) of the clients and connectors.
"""P78: half a file is never published.

Trigger, with no fault: a job fails, and (a) its `finally` has another thread close the file, or (b) it opened the file in a
handler, behind an `io` wrapper of its own, and raised the handled exception again. So too (c) under `contextlib.closing`, and
(d) in text mode through simplecache's own `open`.

Cause: no such `close` can see that its writer has failed."""

import io
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
client.create_namespace("tiles")
fs.pipe({f"tiles/{case}": b"whole" for case in "abcd"})


def by_another_thread() -> None:
    file = fs.open("tiles/a", "wb")
    try:
        file.write(b"half")
        raise ZeroDivisionError
    finally:
        ThreadPoolExecutor().submit(file.close).result()


def raised_again(opener: Callable[[], Any]) -> None:
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with opener() as file:
            file.write("half")
            raise


attempt(by_another_thread)
attempt(lambda: raised_again(lambda: io.TextIOWrapper(fs.open("tiles/b", "wb"))))
attempt(lambda: raised_again(lambda: closing(fs.open("tiles/c", "w"))))
attempt(lambda: raised_again(lambda: fsspec.filesystem("simplecache", fs=fs).open("tiles/d", "w")))
left = fs.cat("tiles/*")
verdict(b"half" not in left.values(), f"there are {left}")
