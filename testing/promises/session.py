"""A client that stays. It is `idem serve`, which answers in milliseconds where a fresh JVM takes a second or more."""
import contextlib, json, subprocess, threading
from typing import Any


class Session:
    """Runs one command at a time, on the machine of one node or of none. It starts another process when one has ended."""

    def __init__(self, lab: Any, client: str, at: int | None = None) -> None:
        self.lab, self.client, self.at = lab, client, at
        self.process: subprocess.Popen[str] | None = None

    def ask(self, op: str, *args: object, **how: Any) -> dict[str, Any]:
        return dict(self.lab.ask(op, *args, client=self.client, at=self.at, session=self, **how))

    def run(self, words: list[str], limit: float) -> tuple[str, str, int | str]:
        """Returns what the command wrote to its output and to its errors, and its exit code."""
        if self.process is None:
            self.process = self.lab.launch(["serve"], self.client, self.at, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        process, out, err = self.process, "", ""
        assert process.stdin and process.stdout
        timer = threading.Timer(limit, process.kill)
        timer.start()
        with contextlib.suppress(BrokenPipeError):
            print(json.dumps(words), file=process.stdin, flush=True)
        message: dict[str, Any] = {}
        for line in process.stdout:
            message = json.loads(line) if line.startswith('{"') and line.endswith("\n") else {}
            out += message["out"] + "\n" if "out" in message else ""
            err += message["err"] + "\n" if "err" in message else ""
            if "exit_code" in message:
                break
        timer.cancel()
        if message.get("last", True):
            self.close()
        return out, err, message.get("exit_code", "killed")

    def close(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None
