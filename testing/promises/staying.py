"""A scenario for clients that keep their connections between commands, which `Scenarios` mixes in."""
import contextlib, random, shutil, threading
from collections.abc import Iterator
from typing import Any
from fencing import BEHIND, SHORT_RUN
from session import Session


class Staying:
    def staying_clients(self: Any, minutes: float) -> None:
        """Each client is one `idem serve`. Its certificate is replaced or revoked, or every machine goes back whole."""
        self.end_all_runs()
        (run,), files = self.short_runs(1)
        self.change_certificates(run, files)
        for keeps_folder in False, True:
            self.restore_behind_a_client(run, files, keeps_folder)

    @contextlib.contextmanager
    def staying(self: Any, client: str, run: str) -> Iterator[dict[str, Any]]:
        """Yields how to ask as a client that never rests for long enough to drop its connections."""
        session, turn, over = Session(self.lab, client), threading.Lock(), threading.Event()
        class InTurn:
            def run(self, words: list[str], limit: float) -> tuple[str, str, int | str]:
                with turn:
                    return session.run(words, limit)

        how = dict(client=client, session=InTurn())
        def keep_asking() -> None:
            while not over.wait(0.5):
                self.lab.ask("runs", "--run", run, staged=True, **how)

        asking = self.lab.in_background(keep_asking)
        yield how
        over.set()
        asking.join()
        session.close()

    def change_certificates(self: Any, run: str, files: dict[str, str]) -> None:
        self.issue("ann", "submitter")
        with self.staying("ann", run) as how:
            self.expect("D74", "a submitter's run", "submit", *SHORT_RUN, files=files, **how)
            serial = self.issue("ann", "reader")
            answer = self.lab.ask("submit", *SHORT_RUN, "--detach", staged=True, forbidden=True, **how)
            self.observe("D74", "whether the refusal of a reader names its role", "role" in answer["err"], True)
            self.expect("D74", "a reader's fetch", "results", run, files=files, **how)
            self.lab.ask("cluster revoke", serial, staged=True, revokes="ann", must="D75", why="all was well")
            for op, *words in ["results", run], ["status"], ["wait", run]:
                self.lab.ask(op, *words, staged=True, **how)

    def restore_behind_a_client(self: Any, earlier: str, files: dict[str, str], keeps_folder: bool) -> None:
        """Without its folder only the client's memory knows of the last run. With that, it must also be warned after the recovery."""
        self.lab.kill(*self.members)
        backup, client = self.back_up_whole(), f"stays{keeps_folder}"
        self.restart(random.Random(self.seed), self.members)
        self.healed()
        with self.staying(client, earlier) as how:
            forgotten = self.expect("P1", "a short run", "submit", *SHORT_RUN, files=files, **how)["json"]["run"]
            if not keeps_folder:
                shutil.rmtree(self.lab.folder_of(client))
                self.lab.folder_of(client)
            t0 = self.lab.now()
            self.restore_whole(backup, rebooted=True)
            self.lab.ask("runs", client=f"new-{client}", staged=True)
            for op, *words in ["delete", earlier], ["submit", *SHORT_RUN], ["results", earlier], ["wait", earlier]:
                self.expect("D111", f"`{op}` by a staying client that has seen more", op, *words, rc=1, says=[BEHIND], **how)
            self.lab.note("recovered", done=self.recover())
            self.lab.note("new_group", t0=t0)
            self.expect("D111", "its fetch after the recovery", "results", earlier, files=files, says=["forgotten"] * keeps_folder, **how)
            number = self.expect("D111", "its next run", "submit", *SHORT_RUN, files=files, **how)["json"].get("run", 0)
            if keeps_folder:
                self.observe("D36", "whether its next run has a later number than the forgotten one", number > forgotten, True)
        self.healed()
