"""Many ranges at once, since each waits for a round trip."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

#: Fetches one range, on any thread.
Read = Callable[[], bytes]

_AT_ONCE = 32


def ranges_of(paths: Any, starts: Any, ends: Any) -> list[tuple[str, int | None, int | None]]:
    """One start or end stands for that of all."""
    if not isinstance(paths, list):
        raise TypeError("cat_ranges takes a list of paths")
    bounds = [[given] * len(paths) if given is None or not hasattr(given, "__len__") else given for given in (starts, ends)]
    if any(len(each) != len(paths) for each in bounds):
        raise ValueError("cat_ranges takes as many starts and ends as paths")
    return list(zip(paths, *bounds, strict=True))


def read_all(plan: Callable[..., Read], ranges: Sequence[tuple[Any, ...]], keep_errors: bool) -> list[bytes | Exception]:
    """`plan` runs on the caller's thread, which alone knows the call that it is part of."""

    def failing(error: Exception) -> Exception:
        if not keep_errors:
            raise error
        return error

    def attempt(step: Callable[..., Any], *arguments: Any) -> Any:
        try:
            return step if isinstance(step, Exception) else step(*arguments)
        except Exception as error:
            return failing(error)

    reads = [attempt(plan, *each) for each in ranges]
    if len(reads) <= 1:
        return list(map(attempt, reads))
    pool = ThreadPoolExecutor(_AT_ONCE, "varve")
    try:
        return list(pool.map(attempt, reads))
    finally:
        pool.shutdown(cancel_futures=True)
