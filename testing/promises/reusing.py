"""Scenarios for runs that take tasks or objects from an earlier run, which `Scenarios` mixes in. check.py judges them as any other."""
import itertools, random
from collections.abc import Sequence
from typing import Any
from records import UNTOLD

EDITS = dict(base={}, small=dict(rise=7), large=dict(rise=5000), inserted=dict(inserted=1))


def draw_jobs(rng: random.Random, scale: float) -> dict[str, dict[str, int]]:
    base = dict(seed=rng.randrange(1 << 30), work=int(1000000 * scale), edited=rng.randrange(48))
    return {f"Pricing-{shape}-{name}": {**base, "cyclic": cyclic, **edit}
            for cyclic, shape in enumerate(("oneway", "cyclic")) for name, edit in EDITS.items()}


class Reusing:
    def reused_runs(self: Any, minutes: float) -> None:
        """Each run reuses the one before it, which had the same settings or others, while nodes, disks and links fail."""
        reports = self.reuse_under_faults(minutes, ["Passing-a", "Passing-a", "Passing-b"])
        self.observe(UNTOLD, "whether any run reused a task", any(report.get("tasks_reused") for _, report in reports), True)

    def skipped_objects(self: Any, minutes: float) -> None:
        """The same for two graphs of which an edit reaches little. In one, Idem can guess a hub's replies, and is at times wrong."""
        turns = "base", "small", "base", "inserted", "small", "large", "large"
        reports = self.reuse_under_faults(minutes, *([f"Pricing-{shape}-{edit}" for edit in turns] for shape in ("oneway", "cyclic")))
        for shape in "oneway", "cyclic":
            skips = [report.get("skipping", {}) for job, report in reports if shape in job]
            self.observe(UNTOLD, f"whether an edited {shape} run skipped objects", any(s.get("skipped") and s["changed"] for s in skips), True)

    def reuse_under_faults(self: Any, minutes: float, *chains: Sequence[str]) -> list[tuple[str, dict[str, Any]]]:
        """One client goes round each chain of jobs, at least once. Returns each run's job, and what its summary says of reuse."""
        reports: list[tuple[str, dict[str, Any]]] = []
        def follow(jobs: Sequence[str]) -> None:
            words: list[str] = []
            for turn, job in enumerate(itertools.cycle(jobs)):
                if turn >= len(jobs) and self.over.is_set():
                    break
                answer = self.clients.submit(job, *words, out=True, client=f"reuser-{jobs[0]}")
                reports.append((job, answer["json"].get("reuse") or {}))
                if answer["rc"] == 0:
                    words = [f"--reuse={answer['json']['identity']}"]

        clients = [self.lab.in_background(lambda jobs=jobs: follow(jobs)) for jobs in chains]
        self.pace = 0.5
        self.at_random(minutes, ["kill", "disk", "copy"] * 2 + ["pause", "partition", "resets"], 1, 12)
        for client in clients:
            client.join()
        return reports
