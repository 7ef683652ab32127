"""PythonClientTest runs these. It starts the cluster, and names it, the command and a jar of Pricing.java in the environment."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from decimal import Decimal
from pathlib import Path
from typing import cast
from unittest import mock
from zipfile import ZipFile

import idem

COMMAND = os.environ["TEST_COMMAND"]
JAR = Path(os.environ["TEST_JAR"])
PIDS = Path(os.environ["TEST_PIDS"])


def started() -> list[int]:
    return [int(pid) for pid in PIDS.read_text().split()]


def is_alive(pid: int) -> bool:
    """An orphan that has ended may stay a zombie, in a container that has nobody to reap it."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def live() -> list[int]:
    return [pid for pid in started() if is_alive(pid)]


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "it did not come to pass in two minutes"
        time.sleep(0.02)


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        PIDS.write_text("")
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(lambda: self.assertEqual(live(), [], "closing a client ends its processes"))
        self.client = self.enterContext(idem.Client(command=COMMAND))

    def submit(self, **settings: str | int | bool) -> idem.Run:
        return self.client.submit(JAR, entry="Pricing", settings=settings)

    def test_a_number_has_one_reading_beside_decimal_commas(self) -> None:
        (self.folder / "in").mkdir()
        (self.folder / "in" / "settings.csv").write_text("key;value\nrate;0,5\n")
        cases: list[tuple[float | str, str]] = [(1.125, "1.125e0"), (0.125, "0.125"), ("1.125", "1.125")]
        for note, written in cases:
            run = self.client.submit(JAR, entry="Pricing", input=self.folder / "in", settings={"note": note})
            self.assertEqual(run.wait(out=self.folder / written).files["note.txt"].read_text(), written)

    def test_a_number_arrives_as_it_was_written_where_that_has_one_reading(self) -> None:
        run = self.client.submit(JAR, entry="Pricing", settings={"note": Decimal("2.125")})
        self.assertEqual(run.wait(out=self.folder / "out").files["note.txt"].read_text(), "2.125")

    def test_one_process_submits_waits_lists_and_reads_logs(self) -> None:
        note = 'Zürich, "Q3" = 東京 ${HOME}'
        run = self.client.submit(JAR, entry="Pricing", settings={"shares": 4, "note": note}, name="-Q3", key="q3")
        outcome = run.wait(out=self.folder / "my results")

        self.assertEqual({name: path.read_text("utf-8") for name, path in outcome.files.items()}, {"note.txt": note, "price.txt": "15"})
        self.assertIn(outcome.receipt, (self.folder / "my results.manifest").read_text("utf-8"))
        self.assertEqual(run.fetch(self.folder / "again")["price.txt"].read_text(), "15")
        self.assertEqual(self.client.run(run.number), run)
        self.assertEqual(self.client.runs(key="q3"), [run.status()])
        self.assertEqual([(at.name, at.phase, at.results) for at in self.client.runs(name="Q3", phase="finished")], [("-Q3", "finished", 2)])
        eventually(run.logs)
        self.assertEqual([(line.object, line.request, line.text) for line in run.logs("pricer")], [("pricer", 1, f"note: {note}")])
        self.assertEqual(len(started()), 1)

    def test_a_used_process_gives_what_a_fresh_one_does_though_files_and_the_folder_change(self) -> None:
        with chdir(self.folder):
            self.client.submit("hello").wait()
            for total, note in ((10, "nine"), (20, "nove")):
                Path("in").mkdir(exist_ok=True)
                Path("in/settings.csv").write_text(f"key,value\ntotal,{total}\n")
                with ZipFile(JAR) as built, ZipFile("model.jar", "w") as rebuilt:
                    for member in built.namelist():
                        rebuilt.writestr(member, built.read(member).replace(b"none", note.encode()))
                used = self.client.submit("model.jar", entry="Pricing", input="in").wait(out=f"used-{total}")
                self.assertEqual((used.files["price.txt"].read_text(), used.files["note.txt"].read_text()), (str(total), note))
            self.assertEqual(len(started()), 1)
            line = [COMMAND, "submit", "model.jar", "--program=Pricing", "--input=in", "--out=fresh", "--json"]
            fresh = json.loads(subprocess.run(line, check=True, capture_output=True).stdout)
            manifest = Path("fresh.manifest").read_text().replace(fresh["identity"], used.details["identity"])
            self.assertEqual(Path("used-20.manifest").read_text(), manifest)
        with chdir(self.folder / "in"), self.assertRaisesRegex(idem.BadInputError, "model.jar is neither a jar file"):
            self.client.submit("model.jar", entry="Pricing")

    def test_relative_paths_follow_the_caller_into_a_new_folder_with_the_old_name(self) -> None:
        tonight = self.folder / "tonight"
        receipts = []
        for total in (10, 20):
            (tonight / "in").mkdir(parents=True)
            (tonight / "in/settings.csv").write_text(f"key,value\ntotal,{total}\n")
            with chdir(tonight):
                receipts.append(self.client.submit(JAR, entry="Pricing", input="in").wait().receipt)
            tonight.rename(self.folder / f"night-{total}")
        self.assertEqual(receipts, [self.submit(total=total).wait().receipt for total in (10, 20)])

    def test_a_relative_cluster_outlasts_a_rename_and_a_change_of_folder(self) -> None:
        job = self.folder / "job"
        job.mkdir()
        (job / "cluster").symlink_to(os.environ["IDEM_CLUSTER"])
        with chdir(job), idem.Client("cluster", command=COMMAND) as client:
            with chdir(self.folder):
                run = client.submit("hello")
            job.rename(self.folder / "renamed")
            self.assertTrue(run.wait(out="results").files)

    def test_a_call_has_the_callers_present_environment(self) -> None:
        self.client.runs()
        with mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.folder)):
            self.client.runs()
        self.assertTrue((self.folder / "idem").is_dir())

    def test_results_for_s3_go_to_no_local_folder(self) -> None:
        run = self.client.submit("hello")
        no_keys = {name: value for name, value in os.environ.items() if not name.startswith("AWS_") or "METADATA" in name}
        with chdir(self.folder), mock.patch.dict(os.environ, no_keys, clear=True), self.assertRaisesRegex(idem.BadInputError, "AWS_"):
            run.wait(out="s3://runs/totals")
        self.assertEqual(list(self.folder.iterdir()), [])

    def test_failures_and_refusals_carry_the_report(self) -> None:
        run = self.submit(shares=0)
        with self.assertRaisesRegex(idem.RunFailedError, r"(?s)pricer halted.*ArithmeticException.*Pricing.java:\d+") as failed:
            run.wait()
        self.assertEqual((failed.exception.details["run"], failed.exception.details["traces"][0]["object"]), (run.number, "pricer"))
        with self.assertRaisesRegex(idem.RefusedError, "nanoTime") as refused:
            self.client.submit(JAR, entry="ByTheClock")
        self.assertTrue(refused.exception.details["refusals"])
        with self.assertRaisesRegex(idem.BadInputError, "'=' in its name"):
            self.client.submit("hello", settings={"a=b": 1})
        with self.assertRaisesRegex(idem.ProcessError, "can't start"):
            idem.Client(command=self.folder / "nothing").runs()

    def test_waits_share_one_process_and_an_interrupt_ends_only_its_own(self) -> None:
        run = self.submit(endless=True)
        with ThreadPoolExecutor(9) as threads:
            self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, signal.default_int_handler))
            try:
                waits = [threads.submit(run.wait, out=self.folder / f"out-{number}") for number in range(8)]
                eventually(lambda: all((self.folder / f"out-{number}").exists() for number in range(8)))
                threads.submit(eventually, (self.folder / "own").exists).add_done_callback(lambda _: os.kill(os.getpid(), signal.SIGUSR1))
                with self.assertRaises(KeyboardInterrupt):
                    run.wait(out=self.folder / "own")
            finally:
                run.cancel()
        for wait in waits:
            self.assertRaises(idem.RunCancelledError, wait.result)
        self.assertEqual(len(started()), 1)

    def test_the_launchers_own_complaint_is_the_report(self) -> None:
        launcher = self.folder / "idem"
        launcher.write_text("#!/bin/sh\necho 'idem: no JDK 25 found' >&2\nexit 2\n")
        launcher.chmod(0o700)
        with self.assertRaisesRegex(idem.ProcessError, "(?s)exit code 2.*no JDK 25 found"):
            idem.Client(command=launcher).runs()

    def test_a_sweep_of_twenty_outlasts_a_failure_and_repeats_no_run(self) -> None:
        variants = idem.grid(total=[60, 120, 180, 240], shares=range(1, 6))
        with self.assertRaisesRegex(idem.SweepError, "(?s)1 of 3 variants failed.*shares=0.*ArithmeticException") as failed:
            idem.sweep(self.client, JAR, [{"shares": 0}, *variants[:2]], entry="Pricing", out=self.folder, name="sweep", key="sweep")
        self.assertEqual([settings for settings, _ in failed.exception.failed], [{"shares": 0}])

        done = idem.sweep(self.client, JAR, variants, entry="Pricing", out=self.folder, name="sweep", key="sweep")

        prices = [int(variant.outcome.files["price.txt"].read_text()) for variant in done]
        self.assertEqual(prices, [total // shares for total in (60, 120, 180, 240) for shares in range(1, 6)])
        self.assertEqual([variant.settings for variant in done], variants)
        self.assertEqual([variant.run for variant in done[:2]], [variant.run for variant in failed.exception.finished])
        self.assertEqual(done[1].outcome.files["price.txt"], self.folder / "total=60,shares=2/price.txt")
        self.assertEqual(len(self.client.runs(name="sweep")), 21)

    def test_a_sweep_repeats_no_run_for_settings_in_another_order(self) -> None:
        for note in "short", "long" * 50:
            settings: dict[str, str | int] = {"shares": 2, "note": note}
            turned = dict(reversed(settings.items()))
            first, again = (idem.sweep(self.client, JAR, [one], entry="Pricing", out=self.folder, key="order")[0] for one in (settings, turned))
            self.assertEqual((again.run, again.outcome.files), (first.run, first.outcome.files))
            with self.assertRaisesRegex(idem.BadInputError, "more than once"):
                idem.sweep(self.client, JAR, [settings, turned], out=self.folder)

    def test_a_sweep_takes_an_earlier_runs_results_as_input(self) -> None:
        budget = self.client.submit(JAR, entry="Budget")
        budget.wait()
        done = idem.sweep(self.client, JAR, idem.grid(shares=[2, 3]), entry="Pricing", input_from=budget, out=self.folder)
        self.assertEqual([variant.outcome.files["price.txt"].read_text() for variant in done], ["450", "300"])
        runs = cast("list[idem.Run]", iter([budget]))
        again = idem.sweep(self.client, JAR, idem.grid(shares=[2, 3]), entry="Pricing", input_from=runs, out=self.folder / "again")
        self.assertEqual([variant.outcome.receipt for variant in again], [variant.outcome.receipt for variant in done])
        with self.assertRaisesRegex(idem.BadInputError, "reuse is 7"):
            idem.sweep(self.client, JAR, [{}], reuse=cast("idem.Run", 7), out=self.folder)

    def test_a_run_takes_the_results_of_several(self) -> None:
        first, second = (self.client.submit("hello") for _ in range(2))
        first.wait()
        second.wait()
        self.client.submit("hello", input_from={"a": first, "b": second}).wait(out=self.folder / "out")
        self.assertRegex((self.folder / "out.manifest").read_text(), "(?s)input [0-9a-f]+ a/hello.txt.*input [0-9a-f]+ b/hello.txt")
        with self.assertRaisesRegex(idem.BadInputError, "both have a result hello.txt"):
            self.client.submit("hello", input_from=[first, second])

    def test_a_sweeps_variants_reuse_the_first_that_succeeds_or_a_given_run(self) -> None:
        with self.assertRaises(idem.SweepError) as failed:
            idem.sweep(self.client, JAR, idem.grid(shares=[0, 2, 3]), entry="Pricing", reuse=True, out=self.folder)
        first, second = failed.exception.finished
        (later,) = idem.sweep(self.client, JAR, idem.grid(shares=[4]), entry="Pricing", reuse=first.run, out=self.folder)
        self.assertEqual([variant.run.status().details["base"] for variant in (first, second, later)], [None, first.run.identity, first.run.identity])

    def test_a_sweep_of_a_missing_jar_does_not_try_every_variant(self) -> None:
        with self.assertRaisesRegex(idem.BadInputError, "neither a jar file"):
            idem.sweep(self.client, "missing.jar", idem.grid(seed=range(6)), out=self.folder)
        self.assertEqual(len(started()), 3)

    def test_any_text_has_a_folder_of_its_own_in_a_sweep(self) -> None:
        notes = ["../up", "x" * 300 + "a", "x" * 300 + "b"]
        done = idem.sweep(self.client, JAR, idem.grid(note=notes), entry="Pricing", out=self.folder, key="texts")
        self.assertEqual([variant.outcome.files["note.txt"].read_text() for variant in done], notes)
        self.assertEqual({variant.outcome.files["note.txt"].parent.parent for variant in done}, {self.folder})
        with self.assertRaisesRegex(idem.BadInputError, "seed=1 more than once"):
            idem.sweep(self.client, JAR, idem.grid(seed=[1, "1"]), out=self.folder)

    def test_a_run_is_deleted_unless_it_is_held(self) -> None:
        run = self.client.submit("hello")
        run.wait()
        run.hold("audit")
        with self.assertRaisesRegex(idem.IdemError, "is held"):
            run.delete()
        run.release()
        run.delete()
        with self.assertRaisesRegex(idem.IdemError, "has been deleted"):
            run.status()

    def test_a_wait_ends_with_its_timeout_an_interrupt_a_crash_or_a_cancel(self) -> None:
        run = self.submit(endless=True)
        with self.assertRaises(idem.NotOverError):
            run.wait(timeout=0)
        with ThreadPoolExecutor() as threads:
            threads.submit(eventually, (self.folder / "first").exists).add_done_callback(lambda _: os.kill(os.getpid(), signal.SIGUSR1))
            self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, signal.default_int_handler))
            with self.assertRaises(KeyboardInterrupt):
                run.wait(out=self.folder / "first")
            self.assertEqual(live(), [])

            waiting = threads.submit(run.wait, out=self.folder / "second")
            eventually((self.folder / "second").exists)
            os.kill(started()[-1], signal.SIGKILL)
            with self.assertRaisesRegex(idem.ProcessError, "ended with signal 9 before it answered"):
                waiting.result()

            waiting = threads.submit(run.wait, out=self.folder / "third")
            eventually((self.folder / "third").exists)
            self.assertEqual(run.cancel().phase, "cancelled")
            with self.assertRaises(idem.RunCancelledError):
                waiting.result()

        (idle,) = live()
        os.kill(idle, signal.SIGKILL)
        os.waitid(os.P_PID, idle, os.WEXITED | os.WNOWAIT)
        self.assertEqual(run.status().phase, "cancelled", "a process that died while idle is replaced")

    def test_a_killed_parent_leaves_no_process_though_a_fork_of_it_lives(self) -> None:
        run = self.submit(endless=True)
        self.addCleanup(run.cancel)
        script = f"""
import idem, os, sys
run = idem.Client(command={COMMAND!r}).run({run.identity!r})
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
run.wait(out={str(self.folder / "out")!r})
"""
        with subprocess.Popen([sys.executable, "-B", "-c", script], stdin=subprocess.PIPE) as parent:
            eventually((self.folder / "out").exists)
            waiter = started()[-1]
            self.assertTrue(is_alive(waiter))
            parent.kill()
            eventually(lambda: not is_alive(waiter))
