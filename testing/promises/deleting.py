"""A scenario for deleting and holding runs, which `Scenarios` mixes in, and the judge of what only it records."""
import random, time
from collections.abc import Iterator
from typing import Any
from records import UNTOLD, Event, expected_files, said

DELETERS, LEAST_DELETIONS = 3, 5


class Deleting:
    def deleted_runs(self: Any, minutes: float) -> None:
        """Runs with equal results are deleted, held or kept while nodes fail. Then all disks but one go back, and are recovered."""
        def visit(name: str) -> None:
            rng = random.Random(f"{self.seed} {name}")
            while not self.over.is_set():
                if run := self.finished_run(name):
                    self.over.wait(rng.uniform(0, 5))
                    if rng.random() < 0.3:
                        self.lab.ask("hold", run, client=name, staged=True)
                    self.lab.ask("delete", run, client=name, staged=True, limit=rng.choice([400, 400, 400, rng.uniform(0.5, 3)]))

        deleters = [self.lab.in_background(lambda name=f"deleter{i}": visit(name)) for i in range(DELETERS)]
        self.at_random(minutes, ["kill", "disk", "copy"] * 2 + ["pause", "partition", "resets", "kill_all"], 1, 12)
        self.clients.stop.set()
        for thread in (*deleters, *self.clients.threads):
            thread.join()
        self.healed()
        self.restore_around_a_deletion()

    def restore_around_a_deletion(self: Any) -> None:
        doomed, held = self.finished_run("admin"), self.finished_run("admin")
        while self.lab.ask("status")["rc"] == 0 and self.clients.runs("running"):
            time.sleep(1)
        self.lab.kill(*self.members)
        copies = {node: self.lab.copy_disk(node) for node in self.members[:-1]}
        for node in self.members:
            self.lab.start(node)
        self.healed()
        self.lab.ask("hold", held, staged=True)
        self.lab.ask("delete", doomed, staged=True)
        t0 = self.lab.now()
        self.say("restore", copies)
        self.lab.kill(*self.members)
        for node in self.members:
            if node in copies:
                self.lab.replace_disk(node, copies[node])
            self.lab.start(node)
        time.sleep(12)
        self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.lab.note("amnesia", t0=t0)
        self.lab.ask("retention", "off", "--confirm", must="D70", why="only its hold was to keep a run")
        self.lab.ask("delete", held, staged=True)

    def finished_run(self: Any, client: str) -> str | None:
        answer = self.clients.submit(self.clients.any_job(), out=True, client=client)
        return str(answer["json"]["identity"]) if answer["rc"] == 0 else None


def deletions(events: list[Event]) -> list[Event]:
    """Leaves out those that expecting.py judges."""
    return [e for e in events if e["op"] == "delete" and "expects" not in e]


def unhindered(events: list[Event]) -> list[Event]:
    """Lists the deletions that may have worked, since no hold had been confirmed before them."""
    holds = [e for e in events if e["op"] == "hold" and e["rc"] == 0]
    return [e for e in deletions(events) if not any(h["args"] == e["args"] and h["t1"] <= e["t0"] for h in holds)]


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    free = unhindered(events)
    amnesias = [e for e in events if e["op"] == "amnesia"]
    sure = [e for e in events if not any(a["t0"] < e["t1"] and e["t0"] < a["t1"] for a in amnesias)]
    listings = [e for e in sure if e["op"] == "status" and e["rc"] == 0 and not e["args"]]
    for e in (e for e in deletions(events) if e not in free):
        yield e["rc"] != 0, "D70", f"{e['args'][0]} was held, and was deleted at {e['t0']:.1f} s"
    for e in free:
        run = e["args"][0]
        submission = next(s for s in events if s["op"] == "submit" and s["json"].get("identity") == run)
        ended, expected = submission["t1"], expected_files(events, submission["job"])
        yield submission["files"] == expected, "P1", f"its results are not the reference's: {said(submission)}"
        for s in (s for s in events if s["op"] == "results" and s["json"].get("identity") == run):
            yield s.get("files", {}).items() <= expected.items(), "P1", f"its results are not the reference's: {said(s)}"
        for s in listings:
            listed = any(other["identity"] == run for other in s["json"]["runs"])
            if ended < s["t0"] and s["t1"] < e["t0"]:
                yield listed, "D70", f"{run} was gone at {s['t0']:.1f} s, before anybody had asked"
            if e["rc"] == 0 and e["t1"] < s["t0"]:
                yield not listed and run not in s["json"]["forgotten_runs"], "D71", f"{run} was deleted, and is back at {s['t0']:.1f} s"
        for s in (s for s in sure if s["op"] == "results" and s["json"].get("identity") == run and e["rc"] == 0 and e["t1"] < s["t0"]):
            yield False, "D71", f"{run} was deleted, and `results` found it at {s['t0']:.1f} s"
    if any(e["op"] == "options" and e["scenario"] == "deleted_runs" for e in events):
        yield sum(e["rc"] == 0 for e in free) >= LEAST_DELETIONS, UNTOLD, "too few deletions succeeded to show anything"


def deleted_runs(events: list[Event]) -> set[str]:
    """Lists the runs that may have been deleted. The other promises are about runs that stay."""
    return {e["args"][0] for e in unhindered(events)}
