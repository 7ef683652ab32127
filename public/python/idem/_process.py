"""One `idem serve` process, and the calls that are under way in it."""

import contextlib
import io
import itertools
import json
import logging
import os
import queue
import select
import signal
import subprocess
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, cast

from ._errors import ProcessError

_PROTOCOL = 1
_MOST_REPORT_LINES = 1000
_GRACE_S = 5
_PIPE_BYTES = 1 << 16

_log = logging.getLogger("idem")

Message = dict[str, Any]
# None says that the process has ended.
Mailbox = queue.SimpleQueue[Message | None]


def surroundings() -> object:
    """Returns what a process that started now would inherit and keep. Another folder may come to have the name of the working one."""
    folder = os.stat(os.curdir)
    return os.getcwd(), folder.st_dev, folder.st_ino, dict(os.environ)


class _Output:
    """Reads a process's two pipes on a thread, and hands each message to its call.

    It does not refer to the process's standard input, so a client that is dropped still ends its processes.
    """

    def __init__(self, answers: io.FileIO, errors: io.FileIO) -> None:
        self.mailboxes: dict[int | None, Mailbox] = {}
        self.loose: deque[str] = deque(maxlen=_MOST_REPORT_LINES)
        """What the launcher, the JVM and its agents wrote, any of which could look like an answer."""
        self.protocol: object = None
        self.has_begun = threading.Event()
        self.has_ended = threading.Event()
        threading.Thread(target=self._read, args=(answers, errors), name="idem-client", daemon=True).start()

    def _read(self, answers: io.FileIO, errors: io.FileIO) -> None:
        try:
            with answers, errors, contextlib.suppress(ValueError):
                for line in self._lines(answers, errors):
                    if line.startswith('{"'):
                        self._deliver(json.loads(line))
                    elif line.strip():
                        # A script around the command wrote this.
                        self.loose.append(line)
        finally:
            self.has_ended.set()
            self.has_begun.set()
            for mailbox in list(self.mailboxes.values()):
                mailbox.put(None)

    def _lines(self, answers: io.FileIO, errors: io.FileIO) -> Iterator[str]:
        pipes = select.poll()
        pipes.register(answers, select.POLLIN)
        pipes.register(errors, select.POLLIN)
        pending = bytearray()
        while True:
            if errors.fileno() in dict(pipes.poll()):
                if text := errors.read(_PIPE_BYTES):
                    self.loose.extend(text.decode(errors="replace").splitlines())
                else:
                    pipes.unregister(errors)
            elif more := answers.read(_PIPE_BYTES):
                pending += more
                if b"\n" in more:
                    *whole, pending = pending.split(b"\n")
                    yield from (line.decode(errors="replace") for line in whole)
            else:
                return

    def _deliver(self, message: Message) -> None:
        if not self.has_begun.is_set():
            self.protocol = message.get("protocol", 0)
            self.has_begun.set()
        elif (mailbox := self.mailboxes.get(message.get("id"))) is not None:
            mailbox.put(message)
        elif "err" in message:
            _pass_on(message, self.loose)


class Process:
    """Runs one command that has it alone, or many side by side. It ends with its standard input, and so with this program."""

    def __init__(self, command: str) -> None:
        self.surroundings = surroundings()
        self._command = command
        self._is_last = False
        self._ids = itertools.count(1)
        self._writing = threading.Lock()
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
        self._output = _Output(cast(io.FileIO, self._popen.stdout), cast(io.FileIO, self._popen.stderr))

    def is_usable(self) -> bool:
        return not self._is_last and not self._output.has_ended.is_set() and self._popen.poll() is None

    def run(self, arguments: Sequence[str], *, alone: bool) -> tuple[int, list[str], str]:
        """Returns the exit code, the lines of standard output, and the end of standard error."""
        output = self._output
        output.has_begun.wait()
        if output.protocol not in (None, _PROTOCOL):
            self._is_last = True
            raise ProcessError(f"{self._command} is of another release than this package; install the package that came with it")
        key = None if alone else next(self._ids)
        mailbox = output.mailboxes[key] = Mailbox()
        report: deque[str] = deque(maxlen=_MOST_REPORT_LINES)
        lines: list[str] = []
        try:
            if output.has_ended.is_set():
                raise self._ending(report)
            self._send(arguments if alone else {"id": key, "arguments": arguments})
            while (message := mailbox.get()) is not None:
                if "exit_code" in message:
                    self._is_last |= message["last"]
                    return message["exit_code"], lines, "\n".join([*self._take_loose(), *report])
                if "out" in message:
                    lines.append(message["out"])
                else:
                    _pass_on(message, report)
            raise self._ending(report)
        except BaseException:
            self._interrupt(key, mailbox)
            raise
        finally:
            del output.mailboxes[key]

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

    def _send(self, request: object) -> None:
        text = json.dumps(request).encode() + b"\n"
        # If the process has ended, what it wrote last says why.
        with self._writing, contextlib.suppress(BrokenPipeError, ValueError):
            while text:
                text = text[self._input.write(text) :]

    def _interrupt(self, key: int | None, mailbox: Mailbox) -> None:
        """Stops a command whose caller has gone, lest it go on writing files. Without other calls, the process just ends."""
        if key is None or len(self._output.mailboxes) == 1 or self._output.has_ended.is_set():
            self._is_last = True
            return
        self._send({"id": key, "interrupt": True})
        with contextlib.suppress(queue.Empty):
            while (message := mailbox.get(timeout=_GRACE_S)) is not None:
                if "exit_code" in message:
                    return
        self._is_last = True

    def _take_loose(self) -> list[str]:
        lines = list(self._output.loose.copy())
        self._output.loose.clear()
        return lines

    def _ending(self, report: deque[str]) -> ProcessError:
        self.stop()
        code = self._popen.returncode
        ending = f"signal {-code}" if code < 0 else f"exit code {code}"
        advice = "" if self._output.protocol is None else "; runs go on, and a submission with a key is safe to repeat"
        first = f"`{self._command} serve` ended with {ending} before it answered{advice}"
        return ProcessError("\n".join([first, *self._output.loose.copy(), *report]))


def _pass_on(message: Message, report: deque[str]) -> None:
    report.append(message["err"])
    _log.log(logging.WARNING if message["warning"] else logging.INFO, "%s", message["err"])
