"""Makes node processes as slow as the testkit's SickMachines says, which has the one definition of sick machines."""
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Optional

# A turn that lasted too long is made up for by a longer stop, but never by one that would pass for a pause.
MOST_PERIODS_STOPPED = 4


class Timetable:
    def __init__(self, java: str, lib: str, machines: int, seed: int) -> None:
        """Asks the build whose jars are in the folder `lib`."""
        printed = json.loads(subprocess.check_output(
            [java, "-cp", f"{lib}/*", "idem.testkit.simulation.SickTimetable", str(machines), str(seed)]))
        self.period_s: float = printed["period_ms"] / 1000
        self.spell_s: float = printed["spell_ms"] / 1000
        self.before: dict[str, int] = printed["before"]
        self.spells: list[dict[str, int]] = printed["spells"]

    def slowdown(self, machine: int, since_submission_s: float) -> int:
        """Returns how many times as long as usual everything takes on a machine. The time is negative before the submission."""
        sick = self.before if since_submission_s < 0 else self.spells[int(since_submission_s / self.spell_s) % len(self.spells)]
        return sick.get(str(machine), 1)


class Throttle:
    """Stops one machine's node for most of each period while the machine is sick."""

    def __init__(self, timetable: Timetable, machine: int, send: Callable[[int], None]) -> None:
        """`send` gives a signal to whatever process the node has just then."""
        self.timetable, self.machine, self.send = timetable, machine, send
        self.submitted: Optional[float] = None  # On the clock of time.monotonic.
        self.sick_s, self.ran_s = 0.0, 0.0
        self.lock, self.paused, self.over = threading.Lock(), False, False

    def signal(self, number: int) -> None:
        """Other faults must signal the node through this, or its next turn would end their pause."""
        with self.lock:
            self.paused = number == signal.SIGSTOP or (self.paused and number not in (signal.SIGCONT, signal.SIGKILL))
            self.send(number)

    def run(self) -> None:
        """Returns soon after `over` has been set, and leaves the node running."""
        period_s = self.timetable.period_s
        while not self.over:
            if (slowdown := self.slowdown()) == 1:
                time.sleep(period_s)
                continue
            while slowdown > 1 and not self.over:
                # The woken node may take this thread's core at once, so nothing but the sleep comes between the signals.
                began = time.monotonic()
                self.give(signal.SIGCONT)
                time.sleep(period_s / slowdown)
                self.give(signal.SIGSTOP)
                turn_s = time.monotonic() - began
                time.sleep(min(turn_s * (slowdown - 1), MOST_PERIODS_STOPPED * period_s))
                self.ran_s += turn_s
                self.sick_s += time.monotonic() - began
                slowdown = self.slowdown()
            self.give(signal.SIGCONT)

    def slowdown(self) -> int:
        return self.timetable.slowdown(self.machine, -1 if self.submitted is None else time.monotonic() - self.submitted)

    def give(self, number: int) -> None:
        with self.lock:
            if not self.paused:
                self.send(number)
