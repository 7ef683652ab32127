"""Tests the power cut, with stand-ins for the node and for `idem status`."""
import sys
import tempfile
import time
import unittest
from pathlib import Path

from kitlib import records
from powercut import RECORD, await_status, cut_power, describe

RUN = {"power_off": 110.0, "power_on": 120.0, "ended": 200.0, "exit": 0, "saved": [105.0, 110.2, 151.5, 199.0]}


class NotedNode:
    def __init__(self) -> None:
        self.calls: dict[str, float] = {}

    def kill(self) -> None:
        self.calls["kill"] = time.time()

    def start(self) -> None:
        self.calls["start"] = time.time()


class PowerCutTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.out = Path(folder.name)

    def test_the_node_is_killed_and_stays_down_for_its_time(self) -> None:
        node, at = NotedNode(), time.time() + 0.1

        cut_power(node, at, 0.3, self.out)

        self.assertEqual(["kill", "start"], list(node.calls))
        self.assertGreaterEqual(node.calls["kill"], at)
        self.assertGreaterEqual(node.calls["start"], at + 0.3)
        self.assertEqual(1, len(records(self.out / RECORD)))

    def test_only_a_status_that_succeeds_counts(self) -> None:
        back = time.time() + 1

        await_status([sys.executable, "-c", f"import sys, time; sys.exit(time.time() < {back})"], 0, back + 120, self.out)

        (answer,) = records(self.out / RECORD)
        self.assertGreaterEqual(answer["status"], back)

    def test_a_status_that_hangs_is_given_up(self) -> None:
        await_status([sys.executable, "-c", "import time; time.sleep(600)"], 0, time.time() + 0.5, self.out)

        self.assertEqual([], records(self.out / RECORD))

    def test_times_count_from_the_nodes_start(self) -> None:
        self.assertEqual(
            "power cut: 2 machines started again, the last 0.4 s late; from their start, status after 12.0 s, next result after 31.5 s",
            describe(RUN, [{"started": 120.1}, {"started": 120.4}, {"status": 132.0}]))

    def test_a_cluster_that_never_returns_is_not_passed_over(self) -> None:
        self.assertEqual("power cut: from their start, NO status in 80.0 s, NO next result in 80.0 s",
                         describe({**RUN, "exit": 124, "saved": [105.0]}, []))

    def test_a_run_that_was_over_shows_nothing(self) -> None:
        self.assertIn("before the power cut", describe({**RUN, "saved": [105.0]}, [{"status": 132.0}]))
