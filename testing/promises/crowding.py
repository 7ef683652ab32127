"""A storm of drains, restarts and removals among rival runs on tight heaps, which `Scenarios` mixes in. check.py judges it as any other."""
import contextlib, functools, random, signal, subprocess
from typing import Any
import collecting
from records import UNTOLD, listed_runs
from renting import GRACE_SECONDS

# Each client goes round one of these. All of the jobs fit by themselves on four heaps of 300 MB.
RIVALS = ["Depots-sparse", "Depots-dense"], ["Depots-dense", "Swelling"], ["Ledgers-parts", "Depots-many"]


def draw_jobs(rng: random.Random, scale: float) -> dict[str, dict[str, int]]:
    def depots(count: int, mebibytes: int, dense: int) -> dict[str, int]:
        return dict(seed=rng.randrange(1 << 30), depots=count, mebibytes=mebibytes, dense=dense, rounds=int(40 * scale), work=100_000_000 // count)

    return {"Depots-sparse": depots(4, rng.randint(90, 120), 0), "Depots-dense": depots(4, rng.randint(25, 45), 1),
            "Depots-many": depots(16, rng.randint(5, 10), 1), "Swelling": dict(seed=rng.randrange(1 << 30), mebibytes=rng.randint(60, 100)),
            "Ledgers-parts": collecting.draw_jobs(rng, 2 * scale)["Ledgers-parts"]}


class Crowding:
    def tight_heaps(self: Any, minutes: float) -> None:
        """Three clients follow runs that don't all fit at once, and reuse every other one. Nodes go and return, in every way."""
        def follow(name: str, jobs: list[str]) -> None:
            rng = random.Random(f"{self.seed} {name}")
            bases: dict[str, str] = {}
            while not self.over.wait(rng.uniform(0, 3)):
                job = rng.choice(jobs)
                words = [f"--reuse={bases.pop(job)}"] if job in bases else []
                answer = self.clients.submit(job, *words, f"--priority={rng.choice([0, 0, 1])}", out=True, limit=900, client=name)
                if answer["rc"] == 0 and not words:
                    bases[job] = answer["json"]["identity"]

        rivals = [self.lab.in_background(functools.partial(follow, f"rival{i}", jobs)) for i, jobs in enumerate(RIVALS)]
        self.pace = 0.6
        self.at_random(minutes, ["kill", "terminate", "drain_a_while"] * 2 + ["replace"], 1, 15)
        for rival in rivals:
            rival.join()
        shared = any(sum(run["phase"] == "running" for run in listed_runs([event])) > 1 for event in list(self.lab.events))
        self.observe(UNTOLD, "whether any runs were seen to share the nodes", shared, True)

    def terminate(self: Any, rng: random.Random) -> None:
        with self.taking(self.choose(rng, 1)) as nodes:
            for node in nodes:
                self.say("notice", [node])
                self.lab.signal(node, signal.SIGTERM)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.lab.nodes[node].wait(2 * GRACE_SECONDS)
                self.lab.kill(node)
                self.wait(rng, 0, 15)
                self.lab.start(node)
        self.healed()

    def drain_a_while(self: Any, rng: random.Random) -> None:
        self.say("drain", [node := self.choose(rng, 1)[0]])
        self.operate("cluster drain", node)
        self.wait(rng, 0, 15)
        self.insist("cluster drain", node, "--undo")

    def replace(self: Any, rng: random.Random) -> None:
        """A node dies, a new one is added, and the dead one is then removed."""
        if not self.healed():
            return
        with self.taking([rng.choice(self.members[1:])]) as nodes:
            for node in nodes:
                self.say("remove", [node])
                self.lab.kill(node)
                self.members.remove(node)
                self.wait(rng, 0, 15)
                self.add(rng)
                self.lab.ask("status", limit=30, dies=True)
                self.insist("cluster remove", node)
        self.healed()
