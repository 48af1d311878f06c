"""A worker of dask's `distributed` reports a task from its event loop, and nobody looks at its status or its next call.

So a task that has not closed a file fails there: no later one is sure to run on that worker, which may outlive the job.
The task is running already when its first file is opened, so only what follows it can be adapted. dask's plugins hear of a
result, but cannot change it.
"""

import sys
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any


@dataclass(eq=False)
class Task:
    """One that a worker is running."""

    #: Is called at its end, unless it makes an actor, which stays on its worker and may keep files.
    drop_open_files: Callable[["Task"], None]
    error: Exception | None = None
    ended: bool = False

    def fail(self, error: Exception) -> bool:
        """Makes that its result, and reports whether it came in time."""
        self.error = self.error or error
        return not self.ended


def running_task(drop_open_files: Callable[[Task], None]) -> Task | None:
    state: Any = getattr(sys.modules.get("distributed.worker"), "thread_state", None)
    worker = getattr(state, "execution_state", {}).get("worker")
    if worker is None or getattr(state, "key", None) not in worker.active_keys:
        return None
    return _tasks_of(worker).setdefault(state.key, Task(drop_open_files))


def _tasks_of(worker: Any) -> dict[Hashable, Task]:
    new: dict[Hashable, Task] = {}
    tasks: dict[Hashable, Task] = vars(worker).setdefault("_varve_tasks", new)
    events, handle_plainly = sys.modules["distributed.worker_state_machine"], worker.handle_stimulus

    def judged(event: Any) -> Any:
        if not isinstance(event, events.ExecuteDoneEvent) or (task := tasks.pop(event.key, None)) is None:
            return event
        if event.key not in worker.state.actors:
            task.drop_open_files(task)
        task.ended = True
        if task.error is None or not isinstance(event, events.ExecuteSuccessEvent):
            return event
        return events.ExecuteFailureEvent.from_exception(
            task.error, key=event.key, run_id=event.run_id, stimulus_id=event.stimulus_id
        )

    if tasks is new:
        worker.handle_stimulus = lambda *stimuli: handle_plainly(*map(judged, stimuli))
    return tasks
