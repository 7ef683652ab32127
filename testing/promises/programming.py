"""A scripted scenario for what a programmer is promised: the API's rules, input, the check, `verify` and logs. `Scenarios` mixes it in."""
import json, os, pathlib, random, zipfile
from typing import Any
from expecting import hashed
from lab import HERE, replace_in_jar, sh
from records import UNTOLD

# What programs/Rules.java must publish, by the promise that says so.
RULES = {"D79": {"order": "(wiring1)(wiring2)(self)(self)(sender1)(self)(sender2)(self)(end"},
         "D80": {"copies": "11 [b, a, new] [z, a, m, new] {z=2, new=0, a=1} 2 [z, a, m]", "depth-499": "499", "depth-501": "error"},
         "D81": {"choice-1": "b1", "choice-2": "a1", "choice-3": "a2", "choice-4": "b2"},
         "D82": {"combined": "0123", "first-failure": "java.lang.IllegalStateException: member1"},
         "D90": {"names/once": "first", "names/refused": "pa" * 5}}
ROWS, CHECK_SECONDS = 1000, 60


def texts_in(folder: str) -> dict[str, str]:
    return {str(path.relative_to(folder)): path.read_text() for path in pathlib.Path(folder).rglob("*") if path.is_file()}


class Programming:
    def programming(self: Any, minutes: float) -> None:
        self.rules_of_the_api()
        self.splits_and_settings()
        self.invalid_input()
        self.checksums()
        self.jars()
        self.differing_request()
        self.logs_through_a_replay()

    def probe(self: Any, program: str, **settings: object) -> list[str]:
        return [self.clients.jar, f"--program={program}", *(f"--set={key}={value}" for key, value in settings.items())]

    def folder_with(self: Any, texts: dict[str, str]) -> str:
        folder = str(self.lab.fresh("input"))
        for name, text in texts.items():
            (path := pathlib.Path(folder, name)).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        return folder

    def rules_of_the_api(self: Any) -> None:
        for op in "reference", "submit":
            self.expect("D79", "a program that keeps the rules", op, *self.probe("Rules", breach=0), out=True, into=(out := self.lab.fresh("out")))
            for promise, texts in RULES.items():
                self.observe(promise, f"what it publishes with `{op}`", {name: texts_in(out).get(name) for name in texts}, texts)
        files = hashed({name: text for texts in RULES.values() for name, text in texts.items()})
        self.expect("D81", "requests after a choice of null", "submit", *self.probe("Rules", unchosen=1), rc=1, files=files)
        self.expect("D81", "a choice that throws", "submit", *self.probe("Rules", breach=1), rc=1, files=files,
                    says=["chooser halted.*no more choices"])
        self.expect("D90", "a result that is never published", "submit", *self.probe("Rules", breach=2), rc=1,
                    files={name: sha for name, sha in files.items() if name != "names/refused"}, says=["namer.*names/refused"])

    def splits_and_settings(self: Any) -> None:
        """Every row takes two lines, so a split that began at any line's end could begin inside one."""
        given = {"rows.csv": "id,amount,note\n" + "".join(f'{n},{n * n},"a\n{n},0,b"\n' for n in range(ROWS)),
                 "settings.csv": "key,value\nseed,1\nkept,2\n"}
        folder, cuts = self.folder_with(given), []
        for op in "reference", "submit":
            self.expect("D89", "a table in splits", op, *self.probe("Reading", zone="z", seed=7, added=3), f"--input={folder}",
                        out=True, into=(out := self.lab.fresh("out")))
            results, manifest = texts_in(out), pathlib.Path(out + ".manifest")
            self.observe("D89", "its rows and their lines", results.get("rows"), "".join(f"{n} {n * n} {2 + 2 * n}\n" for n in range(ROWS)))
            self.observe("D88", "the settings that it saw", results.get("settings"), "seed=7 kept=2 added=3 zone=z ")
            lines = manifest.read_text().splitlines() if manifest.exists() else []
            self.observe("D88", "its manifest", sorted(line for line in lines if line.startswith("set ")), ["set added=3", "set seed=7", "set zone=z"])
            cuts.append(results.get("starts", "").split())
        self.observe("D89", "where the splits start on a cluster", cuts[1], cuts[0])
        self.observe("D89", "whether the table was cut at all", len(cuts[0]) > 1, True)
        self.observe("D88", "the input's folder afterwards", hashed(texts_in(folder)), hashed(given))

    def invalid_input(self: Any) -> None:
        def refuse(case: str, folder: str, words: str) -> dict[str, Any]:
            return dict(self.expect("D87", case, "submit", *self.probe("Reading", seed=1), f"--input={folder}", rc=2, files={}, says=[words]))

        def runs() -> list[dict[str, Any]]:
            return list(self.lab.ask("runs", "--name=scripted", staged=True)["json"]["runs"])

        before = len(runs())
        refuse("input that `validate` refuses", self.folder_with({"rows.csv": "id,amount\n1,1\nx,2\n"}), r"rows\.csv:3")
        os.symlink("nowhere", f"{(folder := self.folder_with({'other': ''}))}/rows.csv")
        refuse("a file that can't be read", folder, r"rows\.csv")
        self.observe("D87", "how many runs those two made", len(runs()) - before, 0)
        answer = refuse("input that an object refuses", self.folder_with({"rows.csv": "id,amount\n1,1\n2,2\n3,x\n"}), r"rows\.csv:4")
        self.observe("D92", "the run that its JSON names", *([each.get("run"), each.get("identity")] for each in (answer["json"], runs()[-1])))

    def checksums(self: Any) -> None:
        """A file that is cut at a line's end is a sound table, so only its checksum shows the damage."""
        whole = {"rows.csv": "id,amount\n1,1\n2,4\n"}
        sums = {"SHA256SUMS": f"{hashed(whole)['rows.csv']}  rows.csv\n"}
        for case, files, rc in ("a listed file", whole, 0), ("one that is cut short", {"rows.csv": "id,amount\n1,1\n"}, 2), ("one that is gone", {}, 2):
            for op in "reference", "submit":
                self.expect("D115", case, op, *self.probe("Reading", seed=1), f"--input={self.folder_with({**files, **sums})}", rc=rc,
                            out=True, says=[r"SHA256SUMS", r"rows\.csv"] * (rc != 0))

    def jars(self: Any) -> None:
        """One has a library, some are damaged, and the wiring of one never ends."""
        endless = self.lab.in_background(lambda: self.expect(
            "D85", "a wiring that never ends", "check", *self.probe("Lingering", wiring=1), rc=2, says=[f"{CHECK_SECONDS} s"],
            limit=CHECK_SECONDS + 45))
        jar = self.clients.build(self.lab.fresh("library") + ".jar", *pathlib.Path(HERE, "programs/library").iterdir())
        self.expect("D86", "a forbidden call in the program's own code", "check", jar, rc=3, says=["nanoTime"])
        sh(f"{self.lab.jdk}/bin/jar", "ufm", jar, self.folder_with({"manifest": "Idem-Libraries: acme\n"}) + "/manifest")
        self.expect("D86", "the same call in a library", "check", jar, says=["(?s)warning.*nanoTime"])
        reports = [self.expect("D86", "a run that reaches it", op, jar, rc=1, files=hashed({"before": "7"}),
                               says=["borrower halted.*nanoTime"])["json"].get("report") for op in ("submit", "reference")]
        self.observe("D86", "its report on a cluster", *reports)

        whole, name = pathlib.Path(jar).read_bytes(), "probe/Borrowing.class"
        code = zipfile.ZipFile(jar).read(name)
        for case, content, kept in ("an empty jar", b"", None), ("half a jar", whole[:len(whole) // 2], None), \
                                   ("half a class", whole, code[:len(code) // 2]), ("a class of noise", whole, code[:10] + code[:9:-1]):
            pathlib.Path(damaged := self.lab.fresh("damaged") + ".jar").write_bytes(content)
            if kept:
                replace_in_jar(damaged, name, code, kept)
            self.expect("D85", case, "check", damaged, rc=2, says=[r"\A.*(damaged\d+\.jar|Borrowing).*\n\Z"])
        endless.join()

    def differing_request(self: Any) -> None:
        def words(odd: int) -> list[str]:
            return [*self.probe("Logging"), "--input", self.folder_with({"settings.csv": f"key,value\nlines,200\nquiet,1\nodd,{odd}\n"})]

        self.expect("D91", "a run to verify", "submit", *words(0), out=True, into=(out := self.lab.fresh("out")))
        for odd, first, last in (5, 5, 5), (70, 65, 80):
            self.expect("D91", f"another value in request {odd}", "verify", *words(odd), f"--out={out}", rc=1,
                        json=dict(object="logger1", first_request=first, last_request=last, other_candidates=[]))

    def logs_through_a_replay(self: Any) -> None:
        """A logger's node is killed in the middle of a run. Another run logs far more than a node keeps."""
        def log(run: str) -> list[dict[str, Any]]:
            text, _, _ = self.lab.run_alone(["logs", run, "--json"])
            return [json.loads(line) for line in text.splitlines()[:-1]]

        size = dict(lines=400, work=10_000_000)
        quiet = self.expect("D93", "a run that logs nothing", "reference", *self.probe("Logging", quiet=1, **size), out=True)["files"]
        run = self.expect("D93", "one that logs", "submit", *self.probe("Logging", **size), "--detach")["json"]["identity"]
        self.await_results(os.path.basename(self.clients.jar))
        self.kill_an_owner(random.Random(self.seed))
        ending = self.expect("D93", "its results", "wait", run, files=quiet)["json"]
        self.observe(UNTOLD, "whether the logging run was recovered", bool(ending.get("recoveries")), True)
        self.healed()
        flood = self.expect("D93", "a flood of lines", "submit", *self.probe("Logging", lines=100_000))["json"]["identity"]
        lines, flooded = log(run), log(flood)
        for name in "logger0", "logger1", "logger2":
            self.observe("D93", f"the lines of {name}", [line["text"] for line in lines if line["object"] == name],
                         [str(n + 1) for n in range(size["lines"])])
            numbers = [0, *(None if line["label"] == "idem" else int(line["text"]) for line in flooded if line["object"] == name)]
            jumps = [(a, b) for a, b in zip(numbers, numbers[1:]) if a is not None and b is not None and b != a + 1]
            self.observe("D93", f"the unmarked gaps and the last line in the flood of {name}", [jumps, numbers[-1]], [[], 100_000])
