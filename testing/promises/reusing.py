"""A scenario for runs that take their tasks from an earlier run, which `Scenarios` mixes in. check.py judges them as any other."""
import itertools
from typing import Any
from records import UNTOLD


class Reusing:
    def reused_runs(self: Any, minutes: float) -> None:
        """Each run reuses the one before it, which had the same settings or others, while nodes, disks and links fail."""
        def chain() -> None:
            words, reused = ["--remember"], 0
            for turn, job in enumerate(itertools.cycle(("Passing-a", "Passing-a", "Passing-b"))):
                if turn > 2 and self.over.is_set():
                    break
                answer = self.clients.submit(job, *words, out=True, client="reuser")
                reused += (answer["json"].get("reuse") or {}).get("tasks_reused", 0)
                if answer["rc"] == 0:
                    words = [f"--reuse={answer['json']['identity']}"]
            self.observe(UNTOLD, "whether any run reused a task", reused > 0, True)

        client = self.lab.in_background(chain)
        self.pace = 0.5
        self.at_random(minutes, ["kill", "disk", "copy"] * 2 + ["pause", "partition", "resets"], 1, 12)
        client.join()
