"""A scenario for servers that run programs in a second process, which `Scenarios` mixes in."""
import contextlib, glob, os, pathlib, random, shutil, signal, time
from typing import Any
from records import UNTOLD

WORKER_ENDS_WITHIN_SECONDS, WORKER_RETURNS_WITHIN_SECONDS = 10, 30


def is_running(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return "\nState:\tZ" not in pathlib.Path(f"/proc/{pid}/status").read_text()
    return False


def signal_one(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


class Splitting:
    def two_processes(self: Any, minutes: float) -> None:
        """Each fault of one process of a server in turn. Then those at random, two at a time, beside the faults of whole nodes."""
        rng = random.Random(self.seed)
        self.observe(UNTOLD, "the servers with no worker", [node for node in self.members if not self.worker_of(node)], [])
        kinds = ["kill_worker", "kill_server", "pause_worker", "pause_server", "worker_loses_folder", "other_processes"]
        self.pace = 0.6
        for kind in kinds:
            getattr(self, kind)(rng)
            self.healed()
        self.at_random(minutes, kinds * 2 + ["kill", "disk", "copy", "partition", "resets", "service"], 2, 6)

    def worker_of(self: Any, node: int) -> int | None:
        """Returns the id of the JVM that a node's server has started to run programs."""
        for children in glob.glob(f"/proc/{self.lab.nodes[node].pid}/task/*/children"):
            with contextlib.suppress(OSError):
                for pid in map(int, pathlib.Path(children).read_text().split()):
                    if b"WorkerMain" in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                        return pid
        return None

    def comes_true(self: Any, test: Any, seconds: float) -> bool:
        deadline = self.lab.now() + seconds
        while not (holds := bool(test())) and self.lab.now() < deadline:
            time.sleep(0.02)
        return holds

    def strike_one_process(self: Any, rng: random.Random, kind: str, strike: Any) -> None:
        with self.taking(self.choose(rng, rng.choice([1, 1, 2]))) as nodes:
            for node in nodes:
                if worker := self.worker_of(node):
                    self.say(kind, [node])
                    strike(node, self.lab.nodes[node].pid, worker)

    def end_worker(self: Any, node: int, worker: int) -> None:
        signal_one(worker, signal.SIGKILL)
        is_back = self.comes_true(lambda: self.worker_of(node) not in (None, worker), WORKER_RETURNS_WITHIN_SECONDS)
        self.observe("D131", f"whether node {node} started its worker again", is_back, True)

    def kill_worker(self: Any, rng: random.Random) -> None:
        def strike(node: int, server: int, worker: int | None) -> None:
            for _ in range(rng.choice([1, 1, 3])):
                if worker := self.worker_of(node):
                    self.end_worker(node, worker)
                    self.wait(rng, 0, 6)
        self.strike_one_process(rng, "kill_worker", strike)

    def kill_server(self: Any, rng: random.Random) -> None:
        """The worker gets no signal from here."""
        def strike(node: int, server: int, worker: int) -> None:
            os.kill(server, signal.SIGKILL)
            has_ended = self.comes_true(lambda: not is_running(worker), WORKER_ENDS_WITHIN_SECONDS)
            self.observe("D131", f"whether the worker of node {node} ended with its server", has_ended, True)
            self.lab.kill(node)
            self.wait(rng, 0, rng.choice([1, 10]))
            self.lab.start(node)
        self.strike_one_process(rng, "kill_server", strike)

    def pause_one(self: Any, rng: random.Random, pid: int) -> None:
        signal_one(pid, signal.SIGSTOP)
        self.wait(rng, 0.5, rng.choice([3, 30]))
        signal_one(pid, signal.SIGCONT)

    def pause_worker(self: Any, rng: random.Random) -> None:
        self.strike_one_process(rng, "pause_worker", lambda node, server, worker: self.pause_one(rng, worker))

    def pause_server(self: Any, rng: random.Random) -> None:
        self.strike_one_process(rng, "pause_server", lambda node, server, worker: self.pause_one(rng, server))

    def worker_loses_folder(self: Any, rng: random.Random) -> None:
        """Under a running server, the worker dies and finds its folder empty, or as it was some seconds before."""
        def strike(node: int, server: int, worker: int) -> None:
            folder, old = f"{self.lab.data(node)}/worker", self.lab.copy_disk(node)
            self.wait(rng, 2, 10)
            signal_one(worker, signal.SIGSTOP)
            time.sleep(0.1)
            shutil.rmtree(folder, ignore_errors=True)
            if rng.random() < 0.6 and os.path.isdir(f"{old}/worker"):
                os.rename(f"{old}/worker", folder)
            shutil.rmtree(old)
            self.end_worker(node, worker)
        self.strike_one_process(rng, "worker_disk", strike)

    def other_processes(self: Any, rng: random.Random) -> None:
        """A server comes back as one process, and later as two again."""
        def strike(node: int, server: int, worker: int) -> None:
            for processes in 1, 2:
                self.lab.kill(node)
                self.lab.start(node, options=["--processes", str(processes)])
                self.wait(rng, 10, 20)
        self.strike_one_process(rng, "resplit_disk", strike)
