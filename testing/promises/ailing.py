"""A scenario with sick machines, which `Scenarios` mixes in, and the judge of what only it records."""
import functools, time
from collections.abc import Iterator
from typing import Any
from records import UNTOLD, Event
from sickness import Throttle, Timetable

SCENARIO = "sick_machines"

# A throttle that let its node run for more of the time than this was itself starved, and made no machine sick.
MOST_SHARE = 0.2


def sicken(lab: Any, nodes: int, seed: int) -> None:
    """Call it before the nodes start. The timetable comes from the project's build, even if another is audited."""
    timetable = Timetable(f"{lab.jdk}/bin/java", "cli/target/lib", nodes, seed)
    for node in range(nodes):
        lab.throttles[node] = Throttle(timetable, node, functools.partial(lab.signal_directly, node))
        lab.in_background(lab.throttles[node].run)


class Ailing:
    def sick_machines(self: Any, minutes: float) -> None:
        """Processes and links fail at random beside the sick machines. Then a run must end while those are the only fault."""
        throttles: dict[int, Throttle] = self.lab.throttles
        self.say("sick", [node for node, throttle in throttles.items() if throttle.slowdown() > 1])
        for throttle in throttles.values():
            throttle.submitted = time.monotonic()
        self.at_random(minutes, ["kill", "pause", "partition", "resets"], 1, 10)
        self.must_save("U10", "some machines were sick", limit=400)
        for node, throttle in throttles.items():
            throttle.over = True
            self.lab.note("was_sick", node=node, seconds=throttle.sick_s, ran_seconds=throttle.ran_s)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in (e for e in events if e["op"] == "was_sick" and e["ran_seconds"] > MOST_SHARE * e["seconds"]):
        yield False, UNTOLD, f"node {e['node']} ran for {e['ran_seconds']:.0f} of the {e['seconds']:.0f} s in which it was to be sick"
    for e in (e for e in events if e["op"] == "status" and e["rc"] == 0):
        nodes = e["json"].get("nodes", [])
        if slow := sum(node["health"] == "slow" for node in nodes):
            within_cap = slow <= max(6, len(nodes) / 16) and (len(nodes) < 3 or 3 * slow <= len(nodes))
            yield within_cap, "D130", f"{slow} of {len(nodes)} nodes are slow at {e['t0']:.1f} s"
