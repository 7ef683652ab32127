"""Chooses the process for each of a client's calls."""

import contextlib
import json
import os
import threading
import weakref
from collections.abc import Sequence
from typing import Any

from ._errors import error_for
from ._process import Process, surroundings

_MOST_SUBMITTING = 4

_pools: "weakref.WeakSet[Pool]" = weakref.WeakSet()


class Pool:
    """Gives a submission a process of its own, since it loads a program. All other calls that are under way share one."""

    def __init__(self, command: str) -> None:
        self._command = command
        self._is_closed = False
        self._begin()
        _pools.add(self)

    def call(self, arguments: Sequence[str]) -> list[dict[str, Any]]:
        """Runs a command that has `--json`, and returns the objects that it printed, or raises its error."""
        alone = arguments[0] == "submit"
        with self._submitting if alone else contextlib.nullcontext():
            process = self._take(alone)
            try:
                exit_code, lines, report = process.run(arguments, alone=alone)
            finally:
                self._give_back(process)
        answers = [json.loads(line) for line in lines]
        if exit_code != 0:
            raise error_for(exit_code, report, answers[-1] if answers else {})
        return answers

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            processes = list(self._calls)
        for process in processes:
            process.stop()

    def disown(self) -> None:
        """Lets go of the parent's processes in a forked child, which must neither use them nor keep them alive."""
        for process in self._calls:
            process.hang_up()
        self._begin()

    def _begin(self) -> None:
        """A forked child needs locks of its own, since it may inherit ones that are held."""
        # A signal's handler may close the client while its thread has the lock.
        self._lock = threading.RLock()
        self._submitting = threading.Semaphore(_MOST_SUBMITTING)
        self._calls: dict[Process, int] = {}
        self._shared: Process | None = None

    def _take(self, alone: bool) -> Process:
        now = surroundings()

        def suits(process: Process) -> bool:
            # Relative paths, and the variables that name a server or its keys, must mean what they mean to the caller now.
            return process.is_usable() and process.surroundings == now

        with self._lock:
            if self._is_closed:
                raise ValueError("this client is closed; make another, and get the run from its `run`")
            stale = [process for process, calls in self._calls.items() if calls == 0 and not suits(process)]
            for process in stale:
                del self._calls[process]
            if not alone and self._shared is not None and suits(self._shared):
                chosen = self._shared
            else:
                chosen = next((process for process, calls in self._calls.items() if calls == 0), None) or Process(self._command)
            self._shared = self._shared if alone else chosen
            self._calls[chosen] = self._calls.get(chosen, 0) + 1
        for process in stale:
            process.stop()
        return chosen

    def _give_back(self, process: Process) -> None:
        with self._lock:
            self._calls[process] -= 1
            if self._calls[process] > 0:
                return
            self._shared = None if self._shared is process else self._shared
            if process.is_usable():
                return
            del self._calls[process]
        process.stop()


def _disown_all() -> None:
    for pool in _pools:
        pool.disown()


os.register_at_fork(after_in_child=_disown_all)
