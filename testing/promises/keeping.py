"""Scenarios for where saved data is kept. `Scenarios` mixes them in, and check_keeping.py judges what only they record."""
import concurrent.futures, os, random, time
from typing import Any


class Keeping:
    def fetch_everything(self: Any, why: str) -> None:
        """Every result of every run must be at hand now. A run that was cancelled makes the command exit with 1 all the same."""
        runs = [run["identity"] for run in self.lab.ask("status", must="D38", why=why)["json"].get("runs", [])]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda run: self.lab.ask("results", run, out=True, whole=why), runs[:2] + runs[2:][-6:]))

    def bare_majority(self: Any, minutes: float) -> None:
        """As soon as the cluster is settled, two voters of five and all other nodes lose their disks, just after a submission."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline and self.healed():
            staying = rng.sample(self.voters(), 3)
            lost = [node for node in self.members if node not in staying]
            self.clients.submit(self.clients.any_job(), "--detach")
            time.sleep(rng.choice([0, 0, 3]))
            self.say("bare_majority", lost)
            self.lab.kill(*lost)
            for node in lost:
                self.lab.replace_disk(node)
            self.fetch_everything(f"only nodes {staying} had their disks")
            self.restart(rng, lost)

    def scaled_down(self: Any, minutes: float) -> None:
        """Under load, seven nodes are cut down to three by one removal, and then to one. Each removed disk is destroyed at once."""
        rng = random.Random(self.seed)
        for keep in 3, 1:
            self.save_something()
            if not self.healed():
                return
            voters = self.voters()
            staying = sorted(rng.sample(self.members, len(self.members)), key=lambda node: node in voters)[:keep]
            leaving = [node for node in self.members if node not in staying]
            saved = self.saved() | self.clients.first_results
            self.say("scaled_down", leaving)
            with self.taking(leaving):
                addresses = [self.lab.address(node) for node in leaving]
                if self.lab.ask("cluster remove", *addresses, client="operator", must="D10", why=f"nodes {staying} stayed")["rc"]:
                    return
                self.members[:] = staying
                self.lab.kill(*leaving)
            self.note_copies_that_stay(saved, leaving)
            for node in leaving:
                self.lab.note("removed", address=self.lab.address(node))
                self.lab.replace_disk(node)
            self.fetch_everything(f"only nodes {staying} were left")

    def unreachable_results(self: Any, minutes: float) -> None:
        """Every copy of three results is destroyed, and the cluster must say so. Then their program is run again."""
        rng = random.Random(self.seed)
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join(120)
        doomed = rng.sample(sorted(self.clients.first_results), 3)
        self.restart_without(rng, "destroyed_results", lambda: [path for path in self.blobs() if os.path.basename(path) in doomed])
        self.healed()
        time.sleep(20)
        for op, out in ("results", False), ("results", True), ("status", False):
            self.lab.ask(op, *[1] * (op == "results"), out=out, staged=True, destroyed=doomed)
        self.clients.submit("Counting-once", out=True, must="D39", why="its results had been destroyed")
        time.sleep(20)
        for op, out in ("results", True), ("status", False):
            self.lab.ask(op, *[1] * (op == "results"), out=out, staged=True, destroyed=[])
