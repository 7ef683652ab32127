"""Scenarios in which a client could be answered from an older history, which `Scenarios` mixes in, and the judge of the fence."""
import contextlib, random, shutil, threading, time
from collections.abc import Iterator
from typing import Any
from faults import both_ways
from records import UNTOLD, Event, said
from session import Session

SHORT_RUN, LONG_RUN = ["tally", "--set=requests=20000"], ["tally", "--set=requests=2000000000", "--set=reports=2000"]
BEHIND = "behind what this client has seen"
LEAST_REFUSALS, SILENCE_SECONDS = 5, 30


class Fencing:
    def short_runs(self: Any, count: int, **how: Any) -> tuple[list[str], dict[str, str]]:
        """Returns the identities of some finished runs, and the results that each has."""
        files = self.expect("P1", "a short run", "reference", *SHORT_RUN, out=True)["files"]
        return [self.expect("P1", "a short run", "submit", *SHORT_RUN, files=files, **how)["json"]["identity"] for _ in range(count)], files

    def fenced_apart(self: Any, minutes: float) -> None:
        """Two of five nodes are cut off and recovered on the archive's word alone, while clients work on both sides."""
        (held_before, held_after, free), files = self.short_runs(3)
        old, apart = self.members[:-2], self.members[-2:]
        old_side, new_side = dict(client="old", at=old[0]), dict(client="new", at=apart[0])
        cancelled = self.expect("D110", "a long run", "submit", *LONG_RUN, "--detach")["json"]["identity"]
        time.sleep(3)
        t0 = self.lab.now()
        self.say("partition", apart)
        cut, met = self.lab.cut(both_ways(apart, old)), threading.Event()
        watchers = [self.lab.in_background(lambda at=at: self.watch_until(met, at)) for at in (old[1], apart[1], None)]
        self.expect("D110", "a cancel by the majority", "cancel", cancelled, **old_side)
        self.expect("D110", "a hold by the majority", "hold", held_before, **old_side)
        self.must_save("D7", "three of five voters were together", **old_side)

        began = self.lab.now()
        self.expect("D108", "a recovery behind a partition, with an archive", "cluster recover", limit=200, **new_side)
        fenced = self.lab.now()
        self.expect("D109", "a deletion before the holds are confirmed", "delete", free, rc=1, says=["confirm"], **new_side)
        self.expect("D110", "the run that the other side cancelled", "results", cancelled, json=dict(phase="cancelled"), **new_side)
        self.expect("D109", "a confirmation", "retention", "off", "--confirm", **new_side)
        self.expect("D110", "deleting the run that the other side held", "delete", held_before, rc=1, says=["held|hold"], **new_side)
        self.expect("D109", "a deletion after that", "delete", free, **new_side)
        self.expect("D70", "a hold by the recovered side", "hold", held_after, **new_side)
        for op, *words in ["hold --release", held_before], ["delete", held_before], ["delete", held_after], ["hold", free], ["results", free]:
            self.expect("D108", f"`{op}` on the fenced side", op, *words, rc=1, **old_side)
        self.expect("D108", "a new client's `submit` there", "submit", *SHORT_RUN, rc=1, client="newcomer", at=old[-1])
        self.must_save("D17", "its side had been recovered", **new_side)

        met.set()
        for watcher in watchers:
            watcher.join()
        self.lab.note("fence", t0=fenced, old=old, leaders=[self.lab.address(node) for node in old])
        self.lab.note("refusable", t0=began, places=[None, *old])
        rejoined = self.lab.now()
        self.lab.heal(cut)
        time.sleep(15)
        self.lab.note("refusable", t0=rejoined, places=[None, *self.members])
        self.healed()
        self.lab.note("recovered", done=self.recover())
        for note in "new_group", "amnesia":
            self.lab.note(note, t0=t0)
        self.expect("D109", "a confirmation after the sides have met", "retention", "off", "--confirm")
        for case, run in ("held before the fence", held_before), ("held after the fence", held_after):
            self.expect("D108", f"deleting the run that was {case}", "delete", run, rc=1, says=["held|hold"])
            self.expect("D108", f"the run that was {case}", "results", run, files=files, **old_side)
        time.sleep(10)

    def watch_until(self: Any, over: threading.Event, at: int | None) -> None:
        """A client that stays, and so may have connections and answers from before the fence."""
        with contextlib.closing(Session(self.lab, f"staying{at}", at)) as session:
            while not over.wait(0.5):
                session.ask("status", limit=25, dies=True)

    def remembered(self: Any, minutes: float) -> None:
        """After some faults every machine goes back whole, with no archive: once with a reboot, and once without.

        Before that the founders lose everything, and are started with `--found` two hours late.
        """
        self.pace = 0.5
        self.at_random(minutes, ["kill", "disk", "copy", "pause", "partition", "kill_all"], 1, 12)
        self.end_all_runs()
        self.found_again()
        for rebooted in True, False:
            (earlier,), files = self.short_runs(1)
            self.lab.kill(*self.members)
            backup = self.back_up_whole()
            self.restart(random.Random(self.seed), self.members)
            self.healed()
            self.short_runs(1, client="last")
            shutil.rmtree(self.lab.folder_of("last"))  # Only its memory is left to know of that run.
            t0 = self.lab.now()
            self.restore_whole(backup, rebooted)
            if rebooted:
                self.refuse_the_client_that_remembers(earlier)
            else:
                self.expect_no_leader("D112", "a cluster that was restored with no reboot")
            self.lab.note("recovered", done=self.recover())
            self.lab.note("new_group", t0=t0)
            self.expect("D111", "that client, after another's recovery", "results", earlier, files=files, client="last")
            self.expect("D109", "a deletion after that recovery", "delete", earlier, rc=1, says=["confirm"])
            self.expect("D109", "a confirmation", "retention", "off", "--confirm")
            self.healed()

    def refuse_the_client_that_remembers(self: Any, run: str) -> None:
        def runs() -> list[str]:
            return [each["identity"] for each in self.lab.ask("runs", client="newcomer", staged=True)["json"].get("runs", [])]

        before = runs()
        self.observe(UNTOLD, "whether the restored cluster answers a client that knows no better", run in before, True)
        for op, *words in ["delete", run], ["submit", *SHORT_RUN], ["results", run], ["runs"], ["wait", run]:
            self.expect("D111", f"`{op}` by a client that has seen more", op, *words, rc=1, says=[BEHIND], client="last")
        self.expect("D111", "its `status`", "status", json=dict(behind=True), client="last")
        self.expect("D109", "another client's deletion after that", "delete", run, rc=1, says=["confirm"], client="newcomer")
        self.observe("D111", "the runs after the refused commands", runs(), before)

    def expect_no_leader(self: Any, promise: str, whose: str) -> None:
        """Asks for longer than a sound cluster takes to start, as a client that has seen nothing."""
        client, until = f"unknowing{self.lab.now()}", self.lab.now() + SILENCE_SECONDS
        while self.lab.now() < until:
            self.expect(promise, f"a new client of {whose}", "runs", rc=1, client=client)

    def found_again(self: Any) -> None:
        self.lab.kill(*self.members)
        backup = self.back_up_whole()
        self.say("founded_again", self.members)
        self.lab.reboot(*self.members)
        for node in self.members:
            self.lab.replace_disk(node)
            shutil.rmtree(self.lab.folder_of(f"node{node}"))
            self.lab.set_machine(node, clock_seconds=7200)
            self.lab.start(node, found=True)
        self.await_listening(self.members)
        self.expect_no_leader("D113", "founders whose permit has run out")
        _, err, rc = self.lab.run_alone(["cluster", "permit"])
        self.observe("D113", "a permit from a user who has seen the cluster", [rc, "has already begun" in err], [2, True])
        for node in self.members:
            self.lab.set_machine(node, clock_seconds=0)
        self.restore_whole(backup, rebooted=True)
        self.healed()


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    def is_of_old_group(e: Event, fence: Event) -> bool:
        leaders = [node["address"] for node in e["json"].get("nodes", []) if node.get("role") == "leader"]
        return e["at"] in fence["old"] or any(leader in fence["leaders"] for leader in leaders)

    for fence in (e for e in events if e["op"] == "fence"):
        commands = [e for e in events if "client" in e and e["op"] != "reference"]
        after = [e for e in commands if fence["t0"] <= e["t0"] and e["t1"] <= fence["t1"]]
        for e in after:
            refused = e["rc"] != 0 or (e["op"] == "status" and e["json"].get("behind") is True and BEHIND in e["err"])
            yield refused or not is_of_old_group(e, fence), "D108", f"the old group has answered {e['client']} after the fence: {said(e)}"
        yield sum(e["at"] in fence["old"] and "the archive" in e["err"] for e in after) >= LEAST_REFUSALS, UNTOLD, "the archive refused too few commands"
    for e in (e for e in events if BEHIND in e.get("err", "") and "expects" not in e):
        restored = any(g["op"] == "new_group" and g["t0"] < e["t1"] and e["t0"] < g["t1"] for g in events)
        yield restored, "D111", f"{e['client']} took a sound cluster for a restored one: {said(e)}"
