"""A scenario that abandons many checkpoints, which `Scenarios` mixes in, and the judge of what only it records."""
import random, time
from collections.abc import Iterator
from typing import Any
from lab import ALL_HANGS
from records import Event

FREED_WITHIN_SECONDS = 120


class Leftovers:
    def leftovers(self: Any, minutes: float) -> None:
        """A node's disk fills, dies or hangs, just as a peer is killed. No checkpoint may outlast the runs."""
        rng = random.Random(self.seed)
        for how in ("full", "dead", "hung") * 2:
            if not self.healed():
                return
            node, peer = self.two_that_run_shards(rng)
            self.say("spoilt_disk", [node], how=how)
            harm = self.lab.in_background(lambda: self.spoil_disk(rng, node, how))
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
        while (left := list(self.blobs("*_*"))) and self.lab.now() < deadline:
            time.sleep(1)
        self.lab.note("left_behind", paths=left)

    def two_that_run_shards(self: Any, rng: random.Random) -> list[int]:
        """The second has none if only one node has any."""
        deadline = self.lab.now() + 200
        while not (owners := self.having(lambda n: n.get("shards"))):
            if self.lab.now() > deadline:
                raise RuntimeError("no node ran anything")
            time.sleep(0.05)
        return sorted(rng.sample(self.members, len(self.members)), key=lambda node: node not in owners)[:2]

    def spoil_disk(self: Any, rng: random.Random, node: int, how: str) -> None:
        if how == "full":
            self.full_disk(rng, [node])
        elif how == "hung":
            self.lab.set_machine(node, disk=ALL_HANGS)
            time.sleep(20)
            self.lab.set_machine(node, disk=0)
        else:
            self.dead_disk(rng, [node])


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in (e for e in events if e["op"] == "left_behind"):
        yield not e["paths"], "D67", f"{len(e['paths'])} checkpoints outlast their runs, such as {e['paths'][:1]}"
