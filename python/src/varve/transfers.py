"""Many files, or large ones, over several connections at once."""

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial

from ._publish import Publish
from ._same import Same
from ._session import Session
from ._sources import Item
from ._turns import Turns
from .address import Address
from .changes import Copy, Restore
from .errors import Invalid, Unknown, VarveError

#: Is told the bytes done and the bytes in all, by one thread at a time. The first number falls if a request starts over.
Progress = Callable[[int, int], object]

#: About what one connection takes at a time.
SHARE_BYTES = 64 << 20

# What one write to a transaction may hold.
_MOST_CHANGES, _MOST_BLOCKS = 1000, 100_000


class Transfer:
    """Runs tasks side by side, counts their bytes, and stops them all at the first failure."""

    def __init__(self, session: Session, total: int, progress: Progress | None, workers: int = 1) -> None:
        self._session, self._total, self._progress, self.workers = session, total, progress, workers
        self._done, self._lock = 0, threading.Lock()
        self._error: BaseException | None = None
        self.turns = Turns()

    def count(self, size: int) -> None:
        if self._error is not None:
            raise CancelledError
        if size and self._progress is not None:
            with self._lock:
                self._done += size
                self._progress(self._done, self._total)

    def start_over(self) -> None:
        self.count(-self._done)

    def write(self, to: Address, items: Sequence[Item], protection: str) -> None:
        """Writes into a transaction, in as many parts as it takes."""
        parts = list(split(items, SHARE_BYTES if self.workers > 1 else self._total))
        if len(parts) > 1:
            _check_apart(items)
        written, doubts = [], []
        same = Same()

        def check_namespace() -> None:
            """Each part names its branch's ID. But a later namespace of this name may give the same ID."""
            if len(parts) > 1 and to.named:
                self._session.query(to.namespace, "List", {"namespace": to.namespace, "ref": to.ref, "prefix": "/"}, same)

        def write_part(part: Sequence[Item]) -> None:
            try:
                written.append(Publish(self._session, to, part, {}, self.count, self.turns).run(protection))
            except Unknown as doubt:
                doubts.append(doubt)
                raise

        check_namespace()
        try:
            self.run([partial(write_part, part) for part in parts])
            check_namespace()
        except VarveError as error:
            if len(parts) == 1 or not (written or doubts):
                raise
            # Every other error promises that nothing was applied.
            raise Unknown(f"part of the write may be in {to.ref} ({error}); write it all again, or abort") from error

    def run(self, tasks: Sequence[Callable[[], object]], most_at_once: int | None = None) -> None:
        if len(tasks) == 1:
            tasks[0]()
            return
        with ThreadPoolExecutor(min(self.workers, most_at_once or self.workers), "varve") as pool:
            try:
                list(pool.map(self._run_one, tasks))
            except BaseException as interrupt:
                self._error = interrupt
        error, self._error = self._error, None
        if error is not None:
            raise error

    def _run_one(self, task: Callable[[], object]) -> None:
        try:
            self.count(0)
            task()
        except BaseException as error:
            self._error = self._error or error


def branch_id_of(session: Session, at: Address) -> int:
    request = {"namespace": at.namespace, "transaction": at.ref}
    return int(session.query(at.namespace, "RenewTransaction", request).get("branch_id", 0))


def split(items: Iterable[Item], most_bytes: int) -> Iterator[list[Item]]:
    part: list[Item] = []
    size = blocks = 0
    for item in items:
        if part and (
            len(part) == _MOST_CHANGES or size + item.unsent_bytes() > most_bytes or blocks + len(item.known) > _MOST_BLOCKS
        ):
            yield part
            part, size, blocks = [], 0, 0
        part.append(item)
        size, blocks = size + item.unsent_bytes(), blocks + len(item.known)
    yield part


def _check_apart(items: Sequence[Item]) -> None:
    """Refuses parts that would not mean what the whole does, in which every change reads the files as they were before it."""
    changes = [item.change for item in items]
    paths = [change.path for change in changes] + [c.source for c in changes if isinstance(c, Copy) and c.move]
    copied = {c.source for c in changes if isinstance(c, Copy) and not c.move and not c.source_ref}
    folders = any(isinstance(change, Restore) or getattr(change, "recursive", False) for change in changes)
    if folders or len(set(paths)) < len(paths) or not copied.isdisjoint(paths):
        raise Invalid("the write is too large to be atomic, and has a folder, or a path twice; make separate writes, in order")
