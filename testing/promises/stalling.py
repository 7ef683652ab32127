"""A scenario for voters that stand still together, which `Scenarios` mixes in, and the judge of what only it records."""
import contextlib, random, signal, threading, time
from collections.abc import Iterator
from typing import Any
from faults import both_ways
from records import UNTOLD, Event, said
from session import Session

SCENARIO, READ_SECONDS, REFUSED_SECONDS, ACCEPTED_WITHIN_SECONDS = "stalled_voters", 3, 9, 60


class Stalling:
    def stalled_voters(self: Any, minutes: float) -> None:
        """A client on each machine reads all the time. The voters are paused together, and wake to find their leader cut off."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        readers = [self.lab.in_background(lambda node=node: self.read_beside(node)) for node in self.members]
        kinds = ["stall_and_cut", "stall_and_go_on", "stutter_and_cut", "outlast_the_leader"]
        while (kinds or self.lab.now() < deadline) and self.healed():
            getattr(self, kinds.pop(0) if kinds else rng.choice(["stall_and_cut", "stutter_and_cut", "outlast_the_leader"]))(rng)
        self.over.set()
        for reader in readers:
            reader.join()

    def read_beside(self: Any, node: int) -> None:
        with contextlib.closing(Session(self.lab, f"beside{node}", node)) as session:
            while not self.over.wait(0.25):
                session.ask("runs", limit=60, dies=True)

    def stand_still(self: Any, nodes: list[int], seconds: float, meanwhile: Any = lambda: None) -> None:
        self.say("pause", nodes, seconds=seconds)
        for node in nodes:
            self.lab.signal(node, signal.SIGSTOP)
        meanwhile()
        time.sleep(seconds)
        for node in nodes:
            self.lab.signal(node, signal.SIGCONT)

    @contextlib.contextmanager
    def leader_apart(self: Any, rng: random.Random) -> Iterator[tuple[list[int], Any]]:
        """Yields a minority with the leader in it, and what cuts that off. Then each side is given a run, which only one may take."""
        leader, cuts = self.leader(), []
        others = [node for node in rng.sample(self.members, len(self.members)) if node != leader]
        few = rng.randrange((len(self.members) - 1) // 2)
        apart, rest = [leader, *others[:few]], others[few:]
        def cut() -> None:
            cuts.append((self.lab.cut(both_ways(apart, rest)), self.lab.now()))
            self.say("partition", apart)

        # The usual reader is soon stuck in a read from before the cut. These two wait for their moments.
        first, second = Session(self.lab, "first", leader), Session(self.lab, "second", leader)
        for thread in [self.lab.in_background(lambda session=session: session.ask("runs", limit=60, dies=True)) for session in (first, second)]:
            thread.join()
        yield apart, cut
        woken = self.lab.in_background(lambda: first.ask("runs", limit=READ_SECONDS, dies=True))
        def submit(node: int, **how: Any) -> None:
            self.clients.submit(self.clients.any_job(), "--detach", client=f"on{node}", at=node, dies=True, **how)

        refused = self.lab.in_background(lambda: submit(leader, limit=REFUSED_SECONDS))
        submit(rest[0], limit=ACCEPTED_WITHIN_SECONDS, must="D137", why=f"only nodes {apart} were cut off")
        second.ask("runs", limit=READ_SECONDS, dies=True)
        for thread, session in (woken, first), (refused, second):
            thread.join()
            session.close()
        self.lab.note("apart", t0=cuts[0][1], nodes=apart)
        self.lab.heal(cuts[0][0])

    def stall_and_cut(self: Any, rng: random.Random) -> None:
        with self.leader_apart(rng) as (_, cut):
            self.stand_still(self.members, rng.uniform(0.6, 4.8), cut)

    def stall_and_go_on(self: Any, rng: random.Random) -> None:
        for seconds in 1.5, 4, 6:
            self.stand_still(self.members, seconds)
            time.sleep(2)

    def stutter_and_cut(self: Any, rng: random.Random) -> None:
        """Each stall renews the grace, which must not put the election off for ever."""
        ended = threading.Event()
        def stutter() -> None:
            while not ended.wait(2):
                self.stand_still(self.members, 0.7)

        with self.leader_apart(rng) as (_, cut):
            self.stand_still(self.members, 0.7, cut)
            stuttering = self.lab.in_background(stutter)
        ended.set()
        stuttering.join()

    def outlast_the_leader(self: Any, rng: random.Random) -> None:
        """The leader's side stands still for less than the grace, and wakes just after the others have elected another."""
        with self.leader_apart(rng) as (apart, cut):
            self.stand_still(apart, rng.uniform(3, 4.8), cut)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for apart in (e for e in events if e["op"] == "apart"):
        for e in (e for e in events if e["op"] in ("runs", "submit") and e["at"] in apart["nodes"]):
            if apart["t0"] < e["t0"] < apart["t1"]:
                yield e["rc"] != 0 or e["t1"] > apart["t1"], "D137", f"nodes {apart['nodes']} were cut off, and beside them {said(e)}"
    if any(e["op"] == "options" and e["scenario"] == SCENARIO for e in events):
        reads = [e for e in events if e["op"] == "runs" and e["rc"] == 0 and not e["args"]]
        yield len(reads) > 100, UNTOLD, "too few reads were answered to show anything"
        for accepted in (e for e in events if e["op"] == "submit" and e["rc"] == 0):
            for e in (e for e in reads if e["t0"] > accepted["t1"]):
                is_listed = any(run["identity"] == accepted["json"]["identity"] for run in e["json"]["runs"])
                yield is_listed, "D1", f"run {accepted['json']['run']} had been accepted, and is not in {said(e)}"
