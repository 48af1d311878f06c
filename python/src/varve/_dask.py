"""A worker of dask's `distributed` reports a task from its event loop, and nobody looks at its status or its next call.

So a task that has dropped a file fails there. The task is running already when its first file is opened, so only what follows it
can be adapted. dask's plugins hear of a result, but cannot change it.
"""

import sys
from collections.abc import Hashable
from typing import Any


class Task:
    """One that a worker is running."""

    def __init__(self, worker: Any, key: Hashable) -> None:
        self._worker, self._key = worker, key

    def fail(self, error: Exception) -> bool:
        """Makes that its result, and reports whether it came in time."""
        if in_time := self._key in self._worker.active_keys:
            _failures_of(self._worker).setdefault(self._key, error)
        return bool(in_time)


def running_task() -> Task | None:
    state: Any = getattr(sys.modules.get("distributed.worker"), "thread_state", None)
    worker = getattr(state, "execution_state", {}).get("worker")
    return Task(worker, state.key) if worker is not None and hasattr(state, "key") else None


def _failures_of(worker: Any) -> dict[Hashable, Exception]:
    new: dict[Hashable, Exception] = {}
    failures: dict[Hashable, Exception] = vars(worker).setdefault("_varve_failures", new)
    events, handle_plainly = sys.modules["distributed.worker_state_machine"], worker.handle_stimulus

    def judged(event: Any) -> Any:
        error = failures.pop(event.key, None) if isinstance(event, events.ExecuteDoneEvent) else None
        if error is None or not isinstance(event, events.ExecuteSuccessEvent):
            return event
        return events.ExecuteFailureEvent.from_exception(error, key=event.key, run_id=event.run_id, stimulus_id=event.stimulus_id)

    if failures is new:
        worker.handle_stimulus = lambda *stimuli: handle_plainly(*map(judged, stimuli))
    return failures
