"""Scenarios for small results that share blobs, which `Scenarios` mixes in. Use `--workload bills`."""
import os, random, time
from typing import Any
from records import UNTOLD, expected_files


def draw_jobs(rng: random.Random, scale: float) -> dict[str, dict[str, int]]:
    return {f"Billing-{name}": dict(seed=rng.randrange(1 << 30), desks=desks, bills=int(bills * scale), work=work)
            for name, desks, bills, work in (("a", 4, 500, 1500000), ("b", 2, 1200, 600000), ("c", 7, 300, 1500000))}


class Packing:
    def packed_results(self: Any, minutes: float) -> None:
        """Runs of many small results feed others, and are then deleted, while processes, disks and links fail."""
        def chain_runs() -> None:
            while not self.over.is_set():
                self.feed_and_delete()

        chaining = self.lab.in_background(chain_runs)
        self.pace = 0.4
        self.at_random(minutes, ["kill_an_owner", "disk"] * 2 + ["copy", "pause", "partition"], 1, 16)
        chaining.join()
        self.observe(UNTOLD, "whether any blob held several results", self.packs() != [], True)

    def packs(self: Any) -> list[str]:
        return sorted(path for path in self.blobs() if len(self.lab.packs.results_in(path)) > 2)

    def feed_and_delete(self: Any) -> None:
        """The first run goes while the second, which has its packs for input, is under way."""
        if not (first := self.finished_run("chain")):
            return
        program = [word for word in self.clients.program("Billing-next") if not word.startswith("--input=")]
        second = self.lab.ask("submit", *program, "--input-from", first, "--detach", job="Billing-next", client="chain")
        self.lab.ask("delete", first, client="chain", staged=True)
        if second["rc"] == 0:
            self.lab.ask("wait", second["json"]["identity"], out=True, job="Billing-next", client="chain")

    def lost_packs(self: Any, minutes: float) -> None:
        """Every copy of two packs is destroyed. Just their results must be missing, until the program has been run again."""
        rng, job = random.Random(self.seed), self.clients.any_job()
        run = self.clients.submit(job, out=True, staged=True)["json"]["identity"]
        files = expected_files(self.lab.events, job)
        doomed = rng.sample(sorted({os.path.basename(path) for path in self.packs()}), 2)
        inside = {sha for name in doomed for sha in self.lab.packs.found[name]}
        self.restart_without(rng, "destroyed_results", lambda: [path for path in self.blobs() if os.path.basename(path) in doomed])
        self.healed()
        time.sleep(20)
        answer = self.lab.ask("results", run, out=True, staged=True)
        marked = {result["name"] for result in answer["json"]["results"] if result["state"] != "saved"}
        self.observe("D39", "the exit code without two packs, and whether it marks any", [answer["rc"], bool(marked)], [1, True])
        self.observe("D39", "the marked results of other packs", sorted(name for name in marked if files[name] not in inside), [])
        self.observe("D39", "whether the rest were fetched", answer["files"] == {n: sha for n, sha in files.items() if n not in marked}, True)
        self.clients.submit(job, out=True, must="D39", why="its results had been destroyed")
        self.lab.ask("delete", run, staged=True)
