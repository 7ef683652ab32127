"""A scenario for messages that are spilled to disk, which `Scenarios` mixes in, and the judge of what only it records."""
import contextlib, glob, os, random, time
from collections.abc import Callable, Iterator
from typing import Any
from lab import ALL_HANGS
from records import Event

FREED_WITHIN_SECONDS = 120


def flip(path: str) -> None:
    with open(path, "r+b") as file:
        for at in range(0, os.path.getsize(path), 4096):
            os.pwrite(file.fileno(), b"\x55", at)


HARMS: dict[str, Callable[[str], None]] = {"flipped": flip, "cut": lambda path: os.truncate(path, 100), "deleted": os.remove}


class Spilling:
    def spoilt_spills(self: Any, minutes: float) -> None:
        """A node's spills are damaged, or its disk fills, dies or hangs, just as a peer is killed and needs them sent again."""
        rng = random.Random(self.seed)
        for how in "flipped", "full", "cut", "dead", "deleted", "hung":
            if not self.healed():
                return
            node = self.await_spill(rng)
            peer = rng.choice([n for n in self.members if n != node and self.spills(n)] or [n for n in self.members if n != node])
            self.say("spoilt_spill", [node], how=how, files=len(self.spills(node)))
            harm = self.lab.in_background(lambda: self.spoil_spills(rng, node, how))
            time.sleep(0.3)
            self.say("kill", [peer])
            self.lab.kill(peer)
            self.lab.start(peer)
            harm.join()
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join()
        self.healed()
        while self.lab.ask("status")["rc"] == 0 and self.clients.runs("running"):
            time.sleep(1)
        deadline = self.lab.now() + FREED_WITHIN_SECONDS
        while (left := [*self.blobs("*_*"), *(path for n in self.members for path in self.spills(n))]) and self.lab.now() < deadline:
            time.sleep(1)
        self.lab.note("left_behind", paths=left)

    def spills(self: Any, node: int) -> list[str]:
        return glob.glob(f"{self.lab.data(node)}/spill/*")

    def await_spill(self: Any, rng: random.Random) -> int:
        deadline = self.lab.now() + 200
        while not (nodes := [node for node in self.members if self.spills(node)]):
            if self.lab.now() > deadline:
                raise RuntimeError("no node spilled anything")
            time.sleep(0.05)
        return int(rng.choice(nodes))

    def spoil_spills(self: Any, rng: random.Random, node: int, how: str) -> None:
        if how == "full":
            self.full_disk(rng, [node])
        elif how == "hung":
            self.lab.set_machine(node, disk=ALL_HANGS)
            time.sleep(20)
            self.lab.set_machine(node, disk=0)
        elif how == "dead":
            self.dead_disk(rng, [node])
        else:
            for _ in range(100):
                for path in self.spills(node):
                    with contextlib.suppress(FileNotFoundError):
                        HARMS[how](path)
                time.sleep(0.1)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in (e for e in events if e["op"] == "left_behind"):
        yield not e["paths"], "D67", f"{len(e['paths'])} checkpoints and spills outlast their runs, such as {e['paths'][:1]}"
