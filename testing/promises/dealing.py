"""Scenarios that deal every fault of a deck, one at a time, and require the cluster to mend in between. `Scenarios` mixes them in."""
import functools, pathlib, random, shutil, time
from collections.abc import Callable, Iterator
from typing import Any
from outages import HEALS_WITHIN_SECONDS, Outages
from records import UNTOLD, Event, said
from session import Session

GATHERS_WITHIN_SECONDS, MOVES_WITHIN_SECONDS, RUNS_END_WITHIN_SECONDS = 12, 10, 180
RESULTS_SURELY_TRACED = 512


def told_saved(events: list[Event]) -> set[tuple[str, str, str]]:
    """Returns the run, name and hash of each result that any client has been told is saved."""
    return {(e["json"]["identity"], name, sha) for e in list(events) if e["op"] in ("submit", "results") and "identity" in e["json"]
            for name, sha in (e.get("files", {}).items() if e["op"] == "submit" else
                              ((r["name"], r["sha256"]) for r in e["json"].get("results", [])))}


def saved_hashes(events: list[Event]) -> set[str]:
    return {sha for _, _, sha in told_saved(events)}


class DiskFaults(Outages):
    """Only one disk loses results at a time, and repair must make that good before the next does."""

    def __init__(self, site: Any) -> None:
        super().__init__(site)
        self.first_copy = functools.cache(self.lab.copy_disk)
        self.ages = random.Random(f"{site.seed} ages")

    def deck(self) -> list[Callable[[], None]]:
        return [self.empty_disk, self.old_disk, self.torn_disk, self.corrupt_disk, self.drain, self.lost_checkpoints]

    def damage(self, harm: Callable[[int, str], None]) -> None:
        """Harms a disk while its node is down, and then another while all are.

        `harm` is given the node and a copy of its disk: the first that was made in one case, and one that is seconds old in the other.
        """
        for all_stop, is_recent in zip([False, True], self.ages.sample([False, True], 2)):
            node, = self.draw(1)
            first = self.first_copy(node)
            copy = self.lab.copy_disk(node) if is_recent else first
            self.linger(1, 3)
            self.site.healed()
            self.lab.kill(*(stopped := self.others([]) if all_stop else [node]))
            harm(node, copy)
            if is_recent:
                shutil.rmtree(copy)
            self.start(stopped)
            self.await_repair()

    def await_repair(self) -> None:
        if self.site.healed():
            self.lab.await_copies(self.site.members, saved_hashes(self.lab.events), HEALS_WITHIN_SECONDS)

    def some_files(self, node: int) -> Iterator[tuple[pathlib.Path, bytes, int]]:
        """Yields a quarter of a node's files, each with its content and a place in that, short of the zeros that pad a log."""
        for path in sorted(pathlib.Path(self.lab.data(node)).rglob("*")):
            if path.is_file() and self.rng.random() < 0.25 and (content := path.read_bytes()):
                yield path, content, self.rng.randrange(max(1, len(content.rstrip(b"\0"))))

    def empty_disk(self) -> None:
        self.damage(lambda node, _: self.lab.replace_disk(node))

    def old_disk(self) -> None:
        self.damage(self.lab.replace_disk)

    def torn_disk(self) -> None:
        def tear(node: int, _: str) -> None:
            for path, content, at in self.some_files(node):
                path.write_bytes(content[:at])
        self.damage(tear)

    def corrupt_disk(self) -> None:
        def flip(node: int, _: str) -> None:
            for path, content, at in self.some_files(node):
                path.write_bytes(content[:at] + bytes([content[at] ^ 1 << self.rng.randrange(8)]) + content[at + 1:])
        self.damage(flip)

    def drain(self) -> None:
        """When the drain of two nodes returns, the others must hold a quorum of copies, so those two stop at once."""
        leaving, saved = self.draw(2), saved_hashes(self.lab.events)
        addresses = [self.lab.address(node) for node in leaving]
        if self.lab.ask("cluster drain", *addresses, "--timeout", HEALS_WITHIN_SECONDS, must="D10", why="all was well")["rc"] == 0:
            self.lab.kill(*leaving)
            self.site.note_quorum(saved, self.others(leaving), "D10")
            self.linger(1, 3)
            self.start(leaving)
        for node in leaving:
            self.site.insist("cluster drain", node, "--undo")

    def lost_checkpoints(self) -> None:
        self.site.restart_without(self.rng, "lost_checkpoints", lambda: self.site.blobs("*_*"))


class MoveFaults(DiskFaults):
    """These strike the two ends of a move that the placer has chosen, as soon as `status` shows it."""

    def __init__(self, site: Any) -> None:
        super().__init__(site)
        self.session = Session(self.lab, "operator")

    def deck(self) -> list[Callable[[], None]]:
        return [self.kill_at_move, self.pause_at_move, self.cut_at_move, self.kill_all_at_move, self.move_from_empty_disk]

    def move(self) -> list[int]:
        """Returns a shard's former owner and its new one. Nothing promises a move, so any two nodes may have to do."""
        def shards() -> dict[int, int]:
            nodes = self.session.ask("status", limit=25, dies=True)["json"].get("nodes", [])
            return {self.lab.node_at(n["address"]): n.get("shards", 0) for n in nodes if n["standing"] == "live"}

        idle = self.draw(max(2, len(self.site.members) // 3))
        addresses = [self.lab.address(node) for node in idle]
        self.lab.ask("cluster drain", *addresses, "--timeout", 3, client="operator")
        before = shards()
        self.lab.ask("cluster drain", *addresses, "--undo", client="operator", must="D10", why="all was well")
        deadline = self.lab.now() + MOVES_WITHIN_SECONDS
        while self.lab.now() < deadline:
            after = shards()
            gains = {node: count - before.get(node, count) for node, count in after.items()}
            if gains and min(gains.values()) < 0 < max(gains.values()):
                ends = sorted(gains, key=gains.__getitem__)
                return list(self.lab.note("moved", nodes=[ends[0], ends[-1]])["nodes"])
            before = after
            time.sleep(0.02)
        return idle[:2]

    def one_end_or_both(self) -> list[int]:
        return self.rng.sample(self.move(), self.rng.choice([1, 1, 2]))

    def kill_at_move(self) -> None:
        self.bounce(self.one_end_or_both(), 3)

    def pause_at_move(self) -> None:
        with self.paused(self.one_end_or_both()):
            self.linger(0.5, 4)

    def cut_at_move(self) -> None:
        with self.healing(self.lab.cut(self.around(self.one_end_or_both(), inward=self.rng.random() < 0.5))):
            self.linger(1, 4)

    def kill_all_at_move(self) -> None:
        self.move()
        self.bounce(self.others([]), 0)

    def move_from_empty_disk(self) -> None:
        """The former owner loses its disk, and the new one dies with what it had fetched."""
        self.lab.kill(*(ends := self.move()))
        self.lab.replace_disk(ends[0])
        self.start(ends)
        self.await_repair()


class Dealing:
    def dealt_outages(self: Any, minutes: float) -> None:
        self.deal(Outages(self), minutes)

    def dealt_at_gatherings(self: Any, minutes: float) -> None:
        self.deal(Outages(self, aimed=True), minutes)

    def dealt_to_disks(self: Any, minutes: float) -> None:
        self.deal(DiskFaults(self), minutes)

    def dealt_at_moves(self: Any, minutes: float) -> None:
        self.deal(MoveFaults(self), minutes)

    def deal(self: Any, faults: Outages, minutes: float) -> None:
        """Deals the whole deck in random order, and again if there is time left. It stops if the cluster has not healed."""
        self.clients.watch_closely("results")
        deadline = self.lab.now() + 60 * minutes
        while self.lab.now() < deadline:
            for fault in faults.rng.sample(faults.deck(), len(faults.deck())):
                faults.linger(0, 3)
                until = self.lab.now() + GATHERS_WITHIN_SECONDS
                while faults.aimed and not faults.gathering() and self.lab.now() < until:
                    time.sleep(0.1)
                self.note_quorum(saved_hashes(self.lab.events), self.members, "P2")
                self.say(fault.__name__, gathered=faults.gathering())
                fault()
                if not self.healed():
                    return
                self.lab.note("voters", count=len(self.voters()), wanted=min(5, len(self.members)))

    def note_quorum(self: Any, saved: set[str], nodes: list[int], promise: str) -> None:
        wanted, copies = min(min(5, len(self.members)) // 2 + 1, len(nodes)), self.lab.intact_copies(nodes)
        self.lab.note("quorum", promise=promise, wanted=wanted, short=sorted(sha for sha in saved if copies[sha] < wanted))

    def lost_group(self: Any, minutes: float) -> None:
        """Three of five voters die under load, one with its disk. The rest are recovered, and all are once those are back."""
        def require(wanted: set[tuple[str, str, str]], promise: str, where: str, *options: str) -> None:
            # A recovery also brings results that no client was told of, and those too must be the reference's.
            listed = [] if options else self.lab.ask("status", must=promise, why=f"{where} was done")["json"].get("runs", [])
            found = {(run, name, sha) for run in {run for run, _, _ in wanted} | {run["identity"] for run in listed}
                     for name, sha in self.lab.ask("results", run, *options, out=True, staged=bool(options))["files"].items()}
            self.lab.note("salvaged", promise=promise, where=where, missing=sorted(wanted - found))

        faults = DiskFaults(self)
        time.sleep(60 * minutes)
        lost, t0 = faults.rng.sample(self.voters(), 3), self.lab.now()
        self.say("lost_majority", lost)
        self.lab.kill(*lost)
        self.lab.replace_disk(lost[0])
        self.clients.stop.set()
        time.sleep(5)
        saved, surviving = told_saved(self.lab.events), self.lab.intact_copies(faults.others(lost))
        require(saved, "D16", "the data folders", *(f"--data={self.lab.data(node)}" for node in faults.others(lost[:1])))
        self.lab.note("recovered", done=self.recover(*faults.others(lost), destroyed=lost))
        self.lab.note("new_group", t0=t0)
        require({result for result in saved if surviving[result[2]]}, "D17", "the first recovery")
        faults.start(lost)
        self.healed()
        self.lab.note("recovered", done=self.recover())
        self.lab.note("amnesia", t0=t0)
        require(saved, "D17", "the second recovery")
        faults.await_repair()


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    dealt = any(e["op"] == "quorum" for e in events)
    for e in events:
        op, when = e["op"], f"at {e['t1']:.0f} s"
        if op == "quorum":
            yield not e["short"], e["promise"], f"{len(e['short'])} saved results are on fewer than {e['wanted']} disks {when}"
        elif op == "voters":
            yield e["count"] == e["wanted"], "D5", f"a whole cluster has {e['count']} voters {when}"
        elif op == "outlasted_cut":
            yield not e["stuck"], "D6", f"runs {e['stuck']} had saved nothing for {HEALS_WITHIN_SECONDS} s of a cut {when}"
            yield not e["late"], UNTOLD, f"runs {e['late']} had not ended {when}, {HEALS_WITHIN_SECONDS} s or more into a cut"
        elif op == "salvaged":
            yield not e["missing"], e["promise"], f"{len(e['missing'])} results are missing from {e['where']}, such as {e['missing'][:1]}"
        elif op == "calm_ends" and dealt:
            yield e["t1"] - e["t0"] <= RUNS_END_WITHIN_SECONDS, "D5", f"the runs took {e['t1'] - e['t0']:.0f} s of calm to end"
        elif op == "trace" and "just_saved" in e and e["json"]["traced"] and len(e["just_saved"]) <= RESULTS_SURELY_TRACED:
            yield set(e["json"]["traced"]) >= set(e["just_saved"]), "D28", f"it lacks results: {said(e)}"
            yield abs(e["json"]["unexplained_seconds"]) <= 0.001, "D28", f"its waits don't add up to the run's time: {said(e)}"
