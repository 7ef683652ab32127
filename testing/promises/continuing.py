"""Scenarios in which a run under way must go on through moves, outages and recoveries. `Scenarios` mixes them in."""
import contextlib, functools, random, time
from collections.abc import Iterator
from typing import Any
from clients import LONG
from outages import Outages
from records import UNTOLD
from session import Session

BEYOND_A_QUICK_RESTART_SECONDS = 20


class Continuing:
    @contextlib.contextmanager
    def under_way(self: Any, promise: str, why: str, job: str = LONG) -> Iterator[str]:
        """Yields the identity of a run that has saved something. Afterwards `wait` must fetch all its results."""
        run = self.clients.submit(job, "--detach", must="U1", why="a majority was up")["json"]["identity"]
        with contextlib.closing(Session(self.lab, "admin")) as session:
            deadline = self.lab.now() + 120
            answer: dict[str, Any] = {}
            while not answer.get("results") and self.lab.now() < deadline:
                time.sleep(0.2)
                answer = session.ask("results", run, limit=25, dies=True)["json"]
        self.observe(UNTOLD, f"the phase of a run just before {why}", answer.get("phase"), "running")
        yield run
        self.lab.ask("wait", run, out=True, job=job, must=promise, why=why)

    def three_voters(self: Any, minutes: float) -> None:
        """One of three voters dies as another returns from a long stop, and stays dead through a power cut. At last two are lost."""
        self.say("kill", [1])
        self.lab.kill(1)
        with self.under_way("D126", "a voter had been down for long, and returned just as a second died"):
            time.sleep(BEYOND_A_QUICK_RESTART_SECONDS)
            self.say("long_kill", [2])
            self.lab.kill(2)
            self.lab.start(1)
        roles = [node["role"] for node in self.lab.ask("status", must="D126", why="two voters were up")["json"].get("nodes", [])]
        self.observe("D126", "the voters, with one dead", len(roles) - roles.count("worker"), 3)

        with self.under_way("D127", "the power had failed, and the dead voter was named as destroyed") as run:
            waiting = self.lab.in_background(lambda: self.lab.ask("wait", run, out=True, job=LONG, client="waiting", must="D127",
                                                                  why="the group was kept"))
            time.sleep(2)
            self.say("kill_all", [0, 1])
            self.lab.reboot(0, 1)
            self.restart(random.Random(self.seed), [0, 1])
            self.await_listening([0, 1])
            self.expect("D127", "a recovery with two of three disks", "cluster recover", *self.as_destroyed([2]), json=dict(new_group=False))
            waiting.join()
        self.lab.start(2)
        self.healed()

        with self.under_way("D128", "two of three voters had been lost"):
            time.sleep(2)
            t0 = self.lab.now()
            self.say("lost_majority", [1, 2])
            self.lab.kill(1, 2)
            self.lab.note("recovered", done=self.recover(0, destroyed=[1, 2]))
            self.lab.note("new_group", t0=t0)
        self.restart(random.Random(self.seed), [1, 2])
        self.healed()
        self.lab.note("recovered", done=self.recover())
        self.lab.note("amnesia", t0=t0)

    def handed_over(self: Any, minutes: float) -> None:
        """Drains move the shards of a run, with no fault. Then a fault strikes within moments of each drain's beginning."""
        faults, deadline = Outages(self), self.lab.now() + 60 * minutes
        with contextlib.closing(Session(self.lab, "operator")) as operator, contextlib.closing(Session(self.lab, "admin")) as admin:
            def an_owner() -> int:
                admin.ask("status", limit=25, dies=True)
                return int(faults.rng.choice(self.having(lambda n: n.get("shards")) or self.members))

            def drain(node: int) -> None:
                self.say("drain", [node])
                operator.ask("cluster drain", self.lab.address(node), "--timeout", 10)
                if operator.ask("cluster drain", self.lab.address(node), "--undo")["rc"]:
                    self.insist("cluster drain", node, "--undo")

            with self.under_way("D10", "its nodes had been drained") as run:
                for _ in range(3):
                    drain(an_owner())
            setbacks = [each["kind"] for each in self.lab.ask("trace", run)["json"]["setbacks"]]
            recoveries = self.lab.ask("status", run)["json"]["runs"][0]["recoveries"]
            self.observe(UNTOLD, "whether a node was taken for slow or lost during the drains", "slow_node" in setbacks or recoveries > 0, False)
            self.observe("D129", "whether drains alone withheld results", set(setbacks) == {"withheld"} and not recoveries, False)

            while self.lab.now() < deadline and self.healed():
                draining = self.lab.in_background(functools.partial(drain, node := an_owner()))
                faults.linger(0, faults.rng.choice([0.2, 0.6, 1.5]))
                victims = faults.rng.choice([[node], faults.others([node])[:1], [self.leader()], [node, *faults.others([node])[:1]]])
                with self.away(faults.rng, victims, faults.rng.choice(["dead", "dead", "paused", "cut"])):
                    faults.linger(0.2, 3)
                draining.join()
