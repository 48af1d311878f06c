"""A worker of dask's `distributed` reports a task from its event loop, and nobody looks at its status or its next call.

So a task that has not closed a file fails there: no later one is sure to run on that worker, which may outlive the job.
The task is running already when its first file is opened, so only what follows it can be adapted. dask's plugins hear of a
result, but cannot change it.
"""

import sys
import threading
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from traceback import walk_stack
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


@dataclass(frozen=True)
class Suspects:
    """The tasks of which one may have opened a file. A thread does not say which it works for, so they may be several."""

    tasks: Sequence[Task] = ()
    #: Otherwise the file may also be a plugin's or an actor's, who will close it later.
    certain: bool = True

    def fail(self, error: Exception) -> bool:
        """Makes that the result of all that are still running, and reports whether one is."""
        return any([task.fail(error) for task in self.tasks])

    def end_with(self, task: Task) -> bool:
        return self.certain and task in self.tasks


def suspects(drop_open_files: Callable[[Task], None]) -> Suspects:
    """For a file that is being opened."""
    if (module := sys.modules.get("distributed.worker")) is None or not hasattr(module, "Worker"):
        return Suspects()

    def among(worker: Any, keys: Iterable[Hashable]) -> list[Task]:
        return list(filter(None, (_running(worker, key, Task(drop_open_files)) for key in keys)))

    if worker := getattr(module.thread_state, "execution_state", {}).get("worker"):
        return Suspects(among(worker, [getattr(module.thread_state, "key", None)]))
    if frames := [frame for frame, _ in walk_stack(sys._getframe()) if frame.f_globals is vars(module)]:
        # It is an `async def` on the worker's loop, or else what the worker does for an actor, a plugin or `Client.run`.
        names = next((frame.f_locals for frame in frames if frame.f_code.co_name == "execute"), None)
        return Suspects(among(names["self"], [names["key"]]) if names else ())
    workers = [ref() for ref in list(module.Worker._instances.data)]  # The set itself cannot be read while it changes.
    caller = threading.current_thread()
    # A main thread that runs no worker is the program's own.
    workers = [w for w in workers if w is not None and (caller is not threading.main_thread() or caller.ident == w.thread_id)]
    return Suspects([task for worker in workers for task in among(worker, list(worker.active_keys))], certain=False)


def _running(worker: Any, key: Hashable, new: Task) -> Task | None:
    if key not in worker.active_keys or worker.thread_id not in sys._current_frames():  # A forked child has no worker.
        return None
    tasks = _tasks_of(worker)
    if (task := tasks.setdefault(key, new)) is new and key not in worker.active_keys:
        tasks.pop(key, None)  # Its end may have been reported meanwhile.
        return None
    return task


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
