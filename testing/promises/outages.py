"""The faults of processes and links that dealing.py deals. Each is undone before it returns, and none harms a disk."""
import contextlib, itertools, math, random, signal, time
from collections.abc import Callable, Iterator
from typing import Any

Pairs = list[tuple[int, int]]
HEALS_WITHIN_SECONDS = 90


class Outages:
    def __init__(self, site: Any, aimed: bool = False) -> None:
        """`site` is the `Scenarios`. If `aimed`, faults seek out the node on which runs have gathered, which chance would seldom strike."""
        self.site, self.lab, self.rng, self.aimed = site, site.lab, random.Random(site.seed), aimed

    def deck(self) -> list[Callable[[], None]]:
        return [self.kill, self.kill_during_recovery, self.kill_on_return, self.kill_behind_slow_links, self.kill_majority, self.kill_all,
                self.kill_all_twice, self.pause, self.pause_in_waves, self.pause_through_restart, self.partition, self.one_way, self.links,
                self.lasting_cut, self.lasting_cuts, self.resets, self.deposed_leader, self.clock]

    def draw(self, count: int) -> list[int]:
        """Half of the time the first is the leader, whose failure does the most harm."""
        first = (self.gathering() if self.aimed else []) + [self.site.leader()] * self.rng.randrange(2)
        return list(dict.fromkeys(first + self.others([])))[:count]

    def gathering(self) -> list[int]:
        """Returns the node that has all the shards, or twice its share, if there is one."""
        counts = [n["shards"] for n in self.lab.status()["json"]["nodes"] if n.get("shards")]
        return list(self.site.having(lambda n: n.get("shards", 0) * max(2, len(counts)) >= 2 * sum(counts) > 2)[:1])

    def others(self, nodes: list[int]) -> list[int]:
        rest = [node for node in self.site.members if node not in nodes]
        return self.rng.sample(rest, len(rest))

    def linger(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))

    def start(self, nodes: list[int]) -> None:
        for node in nodes:
            self.lab.start(node)

    def bounce(self, nodes: list[int], most: float = 1.5) -> None:
        self.lab.kill(*nodes)
        self.linger(0, most)
        self.start(nodes)
        self.site.await_listening(nodes)

    @contextlib.contextmanager
    def paused(self, nodes: list[int]) -> Iterator[None]:
        for node in nodes:
            self.lab.signal(node, signal.SIGSTOP)
        yield
        for node in nodes:
            self.lab.signal(node, signal.SIGCONT)

    @contextlib.contextmanager
    def healing(self, rule: str) -> Iterator[None]:
        yield
        self.lab.heal(rule)

    def around(self, side: list[int], outward: bool = True, inward: bool = True) -> Pairs:
        pairs = list(itertools.product(side, self.others(side)))
        return pairs * outward + [(b, a) for a, b in pairs] * inward

    def kill(self) -> None:
        self.bounce(self.draw(self.rng.randint(1, 2)))

    def kill_during_recovery(self) -> None:
        """Each kill comes while the shards of the one before are being started elsewhere."""
        nodes = self.draw(self.rng.randint(2, 4))
        for node in nodes:
            self.lab.kill(node)
            self.linger(0.02, 0.7)
        self.start(nodes)

    def kill_on_return(self) -> None:
        """Nodes stay away until the runs have settled without them, and die again about when they are given shards."""
        nodes = self.draw(max(1, len(self.site.members) // 4))
        self.lab.kill(*nodes)
        self.linger(4, 8)
        self.start(nodes)
        self.site.await_listening(nodes)
        self.linger(0.5, 4)
        self.bounce(nodes)

    def kill_behind_slow_links(self) -> None:
        """Every answer is so late that the nodes which take over fetch their checkpoints one piece at a time."""
        victim = self.draw(1)
        with self.healing(self.lab.delay(itertools.permutations(self.others(victim), 2), self.rng.choice([100, 350]))):
            self.lab.kill(*victim)
            self.linger(6, 12)
        self.start(victim)

    def kill_majority(self) -> None:
        voters = self.site.voters()
        self.bounce(self.rng.sample(voters, len(voters))[:len(voters) // 2 + self.rng.randint(1, 2)])

    def kill_all(self) -> None:
        self.bounce(self.others([]))

    def kill_all_twice(self) -> None:
        """The second stop comes while the voters are still working out who may lead."""
        self.kill_all()
        self.linger(0, 3)
        nodes = self.others([])
        self.bounce(nodes[:self.rng.randint(len(nodes) // 2, len(nodes))])

    def pause(self) -> None:
        with self.paused(self.draw(self.rng.randint(1, 3))):
            self.linger(0.5, 6)

    def pause_in_waves(self) -> None:
        """A quarter of the nodes are suspected, and come back with their old shards just as the next quarter stops."""
        for _ in range(4):
            with self.paused(self.others([])[:math.ceil(len(self.site.members) / 4)]):
                self.linger(2.5, 4)
            self.linger(0, 1)

    def pause_through_restart(self) -> None:
        """The paused node wakes among nodes that have all been restarted since it last heard of them."""
        with self.paused(sleeper := self.draw(1)):
            self.bounce(self.others(sleeper))
            self.linger(0, 6)

    def partition(self) -> None:
        with self.healing(self.lab.cut(self.around(self.draw(self.rng.randint(1, 3))))):
            self.linger(1, 6)

    def one_way(self) -> None:
        outward = self.rng.random() < 0.5
        with self.healing(self.lab.cut(self.around(self.draw(self.rng.randint(1, 3)), outward, not outward))):
            self.linger(1, 6)

    def links(self) -> None:
        """One node loses some of its peers, though all of them can still reach the others."""
        node, *peers = self.draw(4)
        with self.healing(self.lab.cut([(node, peer) for peer in peers[:-1]] + [(peer, node) for peer in peers[1:]])):
            self.linger(1, 6)

    def lasting_cut(self) -> None:
        """Two nodes that both reach the leader lose each other, and the runs must end without that link."""
        near, far = self.others([self.site.leader()])[:2]
        self.cut_until_runs_end([(near, far), (far, near)][:self.rng.randint(1, 2)])

    def lasting_cuts(self) -> None:
        """Every node that does not vote loses a third of the others like it, one way, so that few usual paths are left."""
        spares = self.others(self.site.voters())
        self.cut_until_runs_end([(node, far) for node in spares
                                 for far in self.others([node, *self.site.voters()])[:math.ceil(len(spares) / 3)]])

    def cut_until_runs_end(self, pairs: Pairs) -> None:
        """A run that saves nothing for 90 s is stuck. One that goes on, but takes longer than that to end, may only be short of cores."""
        def running() -> dict[int, int]:
            self.lab.ask("status", limit=25, dies=True)
            return {run["run"]: run["results"] for run in self.site.clients.runs() if run["phase"] == "running"}

        with self.healing(self.lab.cut(pairs)):
            self.linger(3, 6)
            caught = running()
            while True:
                before, deadline = caught, self.lab.now() + HEALS_WITHIN_SECONDS
                while caught and self.lab.now() < deadline:
                    time.sleep(1)
                    caught = {run: results for run, results in running().items() if run in caught}
                stuck = sorted(run for run in caught if caught[run] == before[run])
                self.lab.note("outlasted_cut", stuck=stuck, late=sorted(caught))
                if stuck or not caught:
                    return

    def resets(self) -> None:
        pairs = [pair for node in self.draw(self.rng.randint(2, 7)) for pair in self.around([node])]
        verdict = "meta l4proto tcp numgen random mod 100 < 2 reject with tcp reset"
        with self.healing(self.lab.cut(pairs, verdict)), self.healing(self.lab.delay(pairs, 20)):
            self.linger(1, 6)

    def deposed_leader(self) -> None:
        """The leader sleeps through an election and a submission. It wakes cut off, to the question of a client that reaches only it."""
        leader = self.site.leader()
        with self.healing(self.lab.cut(self.around([leader]))):
            with self.paused([leader]):
                self.site.clients.submit(self.site.clients.any_job(), "--detach")
                asking = self.lab.in_background(lambda: self.lab.ask("status", client="behind", at=leader, limit=10, dies=True))
                self.linger(2, 4)
            asking.join()

    def clock(self) -> None:
        """The time of day jumps three times on every machine, by up to a week either way."""
        for _ in range(3):
            seconds = 3600 * self.rng.randint(-168, 168)
            for node in self.site.members:
                self.lab.set_machine(node, clock_seconds=seconds)
            self.linger(1, 3)
