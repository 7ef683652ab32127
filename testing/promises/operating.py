"""Scripted scenarios for what schedulers and operators are promised: JSON, the clients, probes, restarts and keys. `Scenarios` mixes them in."""
import glob, http.client, json, os, pathlib, random, sys, time
from typing import Any
from lab import HERE, sh

HTTP_PORT, NOTICES_WITHIN_SECONDS = 7781, 60
# The Java client's sources need this annotation, which no installed jar has.
NULLABLE = "package org.jspecify.annotations; import java.lang.annotation.*; @Target(ElementType.TYPE_USE) public @interface Nullable {}"


def with_probes(node: int) -> list[str]:
    return ["--http", f"10.77.{node}.2:{HTTP_PORT}"]


class Operating:
    def scripting(self: Any, minutes: float) -> None:
        self.say("killed_subprocess")
        self.answers_in_json()
        self.client_libraries()

    def answers_in_json(self: Any) -> None:
        def names(answer: dict[str, Any]) -> dict[str, Any]:
            return dict(run=answer["json"].get("run", "a number"), identity=answer["json"].get("identity", "an identity"))

        done = names(self.expect("D92", "a run that ends", "submit", "hello"))
        for op in "wait", "results", "logs", "hold":
            self.expect("D92", f"`{op}`", op, done["run"], json=done)
        endless = names(self.expect("D92", "an endless run", "submit", *self.probe("Serving", tills=1, days=2, doom=3), "--detach"))
        self.expect("D92", "a wait that times out", "wait", endless["run"], "--timeout=1", rc=4, json=endless)
        self.expect("D92", "`cancel`", "cancel", endless["run"], json=endless)
        self.expect("D92", "a wait for a cancelled run", "wait", endless["run"], rc=1, json=dict(endless, phase="cancelled"))
        self.expect("D92", "`delete`", "delete", endless["run"], json=endless)
        self.expect("D92", "a refusal", "submit", "racy", rc=3, json=dict(accepted=False))
        self.expect("D92", "a missing jar", "submit", "missing.jar", rc=2, json=dict(exit_code=2))

    def client_libraries(self: Any) -> None:
        """The programs in users/ print what they saw of the clients, which are taken from the project's sources."""
        command = self.expect("D94", "the command's run", "submit", "tally", "--set=reports=3", out=True)
        outcome = {"receipt": command["json"].get("receipt"), "files": command["files"]}
        environment = {**os.environ, "IDEM_JAVA_OPTS": self.lab.client_jvm, "PYTHONPATH": "public/python"}
        jars = ":".join(glob.glob(f"{self.lab.app}/cli/target/lib/*.jar"))
        marker = self.folder_with({"Nullable.java": NULLABLE}) + "/Nullable.java"
        sh(f"{self.lab.jdk}/bin/javac", "-cp", jars, "-d", classes := self.lab.fresh("classes"), f"{HERE}/users/JavaUser.java",
           marker, *glob.glob("public/client/src/main/java/idem/client/[A-Z]*.java"))
        for words, wanted in (([sys.executable, "-B", f"{HERE}/users/python_user.py"], OF_PYTHON),
                              ([f"{self.lab.jdk}/bin/java", "-cp", f"{classes}:{jars}", "JavaUser"], OF_JAVA)):
            seen = json.loads(sh(*words, self.lab.folder_of("user"), self.lab.idem, self.clients.jar, self.lab.fresh("out"),
                                 env=environment, timeout=900))
            for promise, case, value in [("D94", "outcome", outcome), *wanted]:
                self.observe(promise, f"{os.path.basename(words[-1])}, {case}", seen.get(case), value)

    def operating(self: Any, minutes: float) -> None:
        rng = random.Random(self.seed)
        self.probes(rng)
        self.restarts_by_itself()
        self.rekey(rng)

    def await_probe(self: Any, case: str, node: int, path: str, code: int, words: str = "") -> None:
        def ask() -> list[object]:
            connection = http.client.HTTPConnection(self.lab.host(node), HTTP_PORT, timeout=10)
            try:
                connection.request("GET", path)
                text = (answer := connection.getresponse()).read().decode()
                return [answer.status, words if words in text else text]
            except OSError as error:
                return [None, str(error)]
            finally:
                connection.close()

        deadline = self.lab.now() + NOTICES_WITHIN_SECONDS * (path == "/readyz")
        while (seen := ask()) != [code, words] and self.lab.now() < deadline:
            time.sleep(0.5)
        self.observe("D99", f"{path} of {case}", seen, [code, words])

    def probes(self: Any, rng: random.Random) -> None:
        def require(case: str, code: int, words: str = "") -> None:
            self.await_probe(case, 0, "/readyz", code, words)
            self.await_probe(case, 0, "/healthz", 200)

        require("a sound node", 200)
        self.say("drain", [0])
        self.insist("cluster drain", 0)
        require("a drained node", 503, "draining")
        self.insist("cluster drain", 0, "--undo")
        with self.away(rng, self.members[1:], "dead"):
            require("a node that is left alone", 503, "leader")
        self.healed()
        require("a node whose peers are back", 200)

    def restarts(self: Any) -> int:
        return sum(pathlib.Path(f"{self.lab.dir}/node{node}.log").read_text().count("the node restarts") for node in self.members)

    def restarts_by_itself(self: Any) -> None:
        """The usual clients go on meanwhile, so their runs are the others, which may lose only time."""
        def require_restart(case: str, before: int) -> None:
            deadline = self.lab.now() + NOTICES_WITHIN_SECONDS
            while self.restarts() == before and self.lab.now() < deadline:
                time.sleep(0.5)
            self.observe("D83", f"whether a node restarted for {case}", self.restarts() > before, True)
            time.sleep(5)
            self.healed()
            self.must_save("D83", f"a node had restarted for {case}")

        before = self.restarts()
        run = self.expect("D83", "a run that keeps its thread", "submit", *self.probe("Lingering", wiring=0), "--detach")["json"]["run"]
        deadline = self.lab.now() + 200
        while self.lab.ask("runs", "--run", run, "--phase=queued", staged=True)["json"].get("runs") and self.lab.now() < deadline:
            time.sleep(1)
        time.sleep(10)
        self.expect("D83", "its cancel", "cancel", run)
        require_restart("a stopped run's thread", before)
        before = self.restarts()
        self.say("vanished_disk", [0])
        os.rename(self.lab.data(0), self.lab.fresh("copy0-"))
        require_restart("a vanished folder", before)

    def rekey(self: Any, rng: random.Random) -> None:
        """At the end all nodes restart, on data folders that somebody has opened to other users."""
        def require_closed(case: str, folders: list[str]) -> None:
            self.observe("D103", f"what others may do in {case}", [os.stat(each).st_mode & 0o77 for each in folders], [0] * len(folders))

        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join()
        folders = [self.lab.data(node) for node in self.members]
        require_closed("the cluster's folder and the data folders", [self.lab.conf, *folders])
        saved = self.expect("D102", "the old key at first", "results", 1, client="former", out=True)["files"]
        before = self.restarts()
        self.say("rekey")
        sh(self.lab.idem, "cluster", "rekey", "--cluster", self.lab.folder_of("admin"))
        self.expect("D102", "the new key at nodes of the old", "status", rc=2, json=dict(nodes=None))
        for thread in [self.lab.in_background(lambda node=node: self.issue(f"node{node}", "node")) for node in self.members]:
            thread.join()
        self.observe("D102", "whether the nodes took up the new key", self.healed(), True)
        self.observe("D102", "how many restarted for it", self.restarts() - before, 0)
        self.expect("D102", "the old key at nodes of the new", "status", client="former", rc=2, json=dict(nodes=None))
        self.say("kill_all", self.members)
        self.lab.kill(*self.members)
        for folder in folders:
            os.chmod(folder, 0o755)
        self.restart(rng, self.members)
        self.healed()
        require_closed("data folders that had been opened", folders)
        self.expect("D102", "results from before `rekey`", "results", 1, files=saved)


# A promise, the name under which a program in users/ prints what it saw, and what that must be.
OF_JAVA: list[tuple[str, str, object]] = [
    ("D94", "errors", ["BAD_INPUT", "REFUSED", "RUN_FAILED", "NOT_OVER", "RUN_CANCELLED", "PROCESS_FAILED"]),
    ("D95", "subprocesses after close", 0)]
OF_PYTHON: list[tuple[str, str, object]] = [
    ("D94", "errors", ["BadInputError", "RefusedError", "RunFailedError", "NotOverError"]),
    ("D94", "a wait whose subprocess is killed", "ProcessError"), ("D94", "a wait for a cancelled run", "RunCancelledError"),
    ("D95", "threads' results", [1, 2, 3]), ("D95", "an interrupted wait", "KeyboardInterrupt"),
    ("D95", "subprocesses after an interrupt", 0), ("D95", "subprocesses after close", 0), ("D95", "the run after all that", "running"),
    ("D96", "a sweep", {"finished": [[3, 3], [1, 1], [2, 2]], "failed": ["BadInputError", "RunFailedError"]}),
    ("D96", "runs that a longer sweep added", 1), ("D96", "three refusals", "BadInputError"), ("D96", "runs after three refusals", 0)]
