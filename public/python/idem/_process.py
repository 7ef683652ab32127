"""The `idem serve` processes that run a client's commands."""

import contextlib
import io
import json
import logging
import os
import select
import signal
import subprocess
import weakref
from collections import deque
from collections.abc import Sequence
from typing import Any, cast

from ._errors import ProcessError, error_for

_PROTOCOL = 1
_MOST_IDLE = 4
_MOST_REPORT_LINES = 1000
_GRACE_S = 5
_PIPE_BYTES = 1 << 16

_log = logging.getLogger("idem")
_pools: "weakref.WeakSet[Pool]" = weakref.WeakSet()


class _Output(io.RawIOBase):
    """A process's standard output. Reading it also moves standard error to a report, so that neither pipe fills up.

    The launcher, the JVM and its agents write to standard error, and any of that could look like an answer.
    """

    def __init__(self, process: "subprocess.Popen[bytes]", report: deque[str]) -> None:
        self._answers = cast(io.FileIO, process.stdout)
        self._errors = cast(io.FileIO, process.stderr)
        self._report = report
        self._pipes = select.poll()
        self._pipes.register(self._answers, select.POLLIN)
        self._pipes.register(self._errors, select.POLLIN)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while self._errors.fileno() in dict(self._pipes.poll()):
            if text := self._errors.read(_PIPE_BYTES):
                self._report.extend(text.decode(errors="replace").splitlines())
            else:
                self._pipes.unregister(self._errors)
        return self._answers.readinto(buffer)

    def close(self) -> None:
        self._answers.close()
        self._errors.close()
        super().close()


class Process:
    """One `idem serve`, which runs one command at a time. It ends with its standard input, and so with this program."""

    def __init__(self, command: str) -> None:
        self.folder = os.getcwd()
        self._command = command
        self._is_last = False
        self._has_greeted = False
        self._report: deque[str] = deque(maxlen=_MOST_REPORT_LINES)
        try:
            # In a session of its own, it outlives a Ctrl-C that is meant for something else.
            self._popen = subprocess.Popen(
                [command, "serve"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                bufsize=0,
                start_new_session=True,
            )
        except OSError as error:
            raise ProcessError(f"can't start {command} ({error.strerror}); put Idem's bin on PATH, or give Client its command") from error
        self._input = cast(io.FileIO, self._popen.stdin)
        self._output = io.BufferedReader(_Output(self._popen, self._report))

    def is_usable(self) -> bool:
        return not self._is_last and self._popen.poll() is None

    def run(self, arguments: Sequence[str]) -> tuple[int, list[str], str]:
        """Returns the exit code, the lines of standard output, and the end of standard error."""
        self._report.clear()
        if not self._has_greeted:
            if self._receive().get("protocol") != _PROTOCOL:
                raise ProcessError(f"{self._command} is of another release than this package; install the package that came with it")
            self._has_greeted = True
        request = json.dumps(arguments).encode() + b"\n"
        # If the process has ended, what it wrote last says why.
        with contextlib.suppress(BrokenPipeError, ValueError):
            while request:
                request = request[self._input.write(request) :]
        lines: list[str] = []
        while "exit_code" not in (message := self._receive()):
            if "out" in message:
                lines.append(message["out"])
            else:
                self._report.append(message["err"])
                _log.log(logging.WARNING if message["warning"] else logging.INFO, "%s", message["err"])
        self._is_last = message["last"]
        return message["exit_code"], lines, "\n".join(self._report)

    def hang_up(self) -> None:
        self._input.close()

    def stop(self) -> None:
        """Ends the process. Any thread may call this."""
        self.hang_up()
        try:
            self._popen.wait(_GRACE_S)
        except subprocess.TimeoutExpired:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._popen.pid, signal.SIGKILL)
            self._popen.wait()

    def close(self) -> None:
        """Ends the process, for the one thread that uses it."""
        self._output.close()
        self.stop()

    def _receive(self) -> dict[str, Any]:
        while line := self._output.readline().decode(errors="replace"):
            if line.startswith('{"'):
                try:
                    return cast(dict[str, Any], json.loads(line))
                except ValueError:
                    break
            if line.strip():
                # A script around the command wrote this.
                self._report.append(line.rstrip())
        self.stop()
        code = self._popen.returncode
        ending = f"signal {-code}" if code < 0 else f"exit code {code}"
        advice = "; runs go on, and a submission with a key is safe to repeat" if self._has_greeted else ""
        raise ProcessError("\n".join([f"`{self._command} serve` ended with {ending} before it answered{advice}", *self._report]))


class Pool:
    """Gives each call a process of its own, and keeps a few for later calls.

    It takes no lock, since a fork could inherit one that is held. Each step on its collections is atomic.
    """

    def __init__(self, command: str) -> None:
        self._command = command
        self._idle: deque[Process] = deque()
        self._all: set[Process] = set()
        self._is_closed = False
        _pools.add(self)

    def call(self, arguments: Sequence[str]) -> list[dict[str, Any]]:
        """Runs a command that has `--json`, and returns the objects that it printed, or raises its error."""
        process = self._take()
        try:
            self._require_open()
            exit_code, lines, report = process.run(arguments)
        except BaseException:
            # After a KeyboardInterrupt too, or the next call would read this one's answer.
            self._discard(process)
            raise
        if process.is_usable() and len(self._idle) < _MOST_IDLE:
            self._idle.append(process)
        else:
            self._discard(process)
        if self._is_closed:
            self.close()
        answers = [json.loads(line) for line in lines]
        if exit_code != 0:
            raise error_for(exit_code, report, answers[-1] if answers else {})
        return answers

    def close(self) -> None:
        self._is_closed = True
        while process := self._next_idle():
            self._discard(process)
        for busy in self._all.copy():
            busy.stop()

    def disown(self) -> None:
        """Lets go of the parent's processes in a forked child, which must neither use them nor keep them alive."""
        for process in self._all:
            process.hang_up()
        self._all.clear()
        self._idle.clear()

    def _take(self) -> Process:
        self._require_open()
        while process := self._next_idle():
            # Relative paths must mean what they mean to the caller now.
            if process.is_usable() and process.folder == os.getcwd():
                return process
            self._discard(process)
        process = Process(self._command)
        self._all.add(process)
        return process

    def _next_idle(self) -> Process | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _discard(self, process: Process) -> None:
        process.close()
        self._all.discard(process)

    def _require_open(self) -> None:
        if self._is_closed:
            raise ValueError("this client is closed; make another, and get the run from its `run`")


def _disown_all() -> None:
    for pool in _pools:
        pool.disown()


os.register_at_fork(after_in_child=_disown_all)
