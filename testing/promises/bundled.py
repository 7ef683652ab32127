"""A scripted scenario for what comes with Idem: the examples, what `catloss` and `oasis` refuse, `new` and `demo`. `Scenarios` mixes it in."""
import concurrent.futures, glob, hashlib, pathlib, re
from typing import Any
from lab import sh
from programming import texts_in

SMALL_CATLOSS = "f4e615bc27a24685e020195350cc9ffd0c58a2dcd2c4900c0f8fc7b9005cad5a"  # For seed 1, from docs/catloss.md.
# A file, a line, a column, and a value there that breaks a rule.
BAD_FIELDS = [("events.csv", 3, "radius", "0"), ("events.csv", 4, "peril", "1000000"), ("events.csv", 900, "year", "0"),
              ("policies.csv", 5, "book", "1000000"), ("policies.csv", 6, "value", "-1"), ("policies.csv", 7, "limit", "1e13"),
              ("policies.csv", 8, "policy", "0"), ("books.csv", 2, "share", "1.5"), ("books.csv", 3, "attachment", "12x")]
PROFILES = "profile_id,calcrule_id,deductible1,deductible2,deductible3,attachment1,limit1,share1,share2,share3\n"
# One event destroys half of a building worth 1,000, whose policy has a deductible of 100.
MODEL = {"static/damage_bin_dict.csv": "bin_index,bin_from,bin_to,interpolation\n1,0,0,0\n2,0.5,0.5,0.5\n",
         "static/vulnerability.csv": "vulnerability_id,intensity_bin_id,damage_bin_id,probability\n1,1,2,1\n",
         "static/footprint.csv": "event_id,areaperil_id,intensity_bin_id,probability\n1,1,1,1\n",
         "input/events.csv": "event_id\n1\n", "input/coverages.csv": "coverage_id,tiv\n1,1000\n",
         "input/items.csv": "item_id,coverage_id,areaperil_id,vulnerability_id,group_id\n1,1,1,1,1\n",
         "input/fm_programme.csv": "from_agg_id,level_id,to_agg_id\n1,1,1\n", "input/fm_xref.csv": "output,agg_id,layer_id\n1,1,1\n",
         "input/fm_policytc.csv": "level_id,agg_id,layer_id,profile_id\n1,1,1,1\n",
         "input/fm_profile.csv": PROFILES + "1,12,100,0,0,0,0,0,0,0\n",
         "analysis_settings.json": '{"number_of_samples": 1, "il_output": true, "il_summaries": [{"id": 1, "ord_output": {"elt_sample": true}}]}'}
# What a refusal must name, and the change to the model that calls for it.
BAD_MODELS = {"lossfactors": {"static/lossfactors.csv": "event_id,amplification_id,factor\n1,1,2\n"},
              "periods": {"input/periods.csv": "period_no,weighting\n1,1\n"},
              "rl_output": {"analysis_settings.json": MODEL["analysis_settings.json"].replace("{", '{"rl_output": true, ', 1)},
              "calcrule_id.*21": {"input/fm_profile.csv": PROFILES + "1,21,0.1,0,0,0,0,0,0,0\n"},
              "coverages.*tiv": {"input/coverages.csv": "coverage_id,tiv\n1,1e19\n"}}


def listed_examples() -> dict[str, list[str]]:
    """Returns each example that the manual lists with settings, and those."""
    rows = re.findall(r"(?m)^\| \[`(\w+)`\].*\|([^|]*)\|$", pathlib.Path("docs/examples.md").read_text())
    return {name: settings for name, cell in rows if (settings := [f"--set={each}" for each in re.findall(r"`(\w+=\d+)`", cell)])}


class Bundled:
    def bundled(self: Any, minutes: float) -> None:
        self.say("bad_input")
        self.refusals_of_catloss()
        self.refusals_of_oasis()
        self.examples_as_listed()
        self.first_steps()

    def refusals_of_catloss(self: Any) -> None:
        sh(self.lab.idem, "generate", "small", 1, folder := self.lab.fresh("input"))
        sound = texts_in(folder)
        def refuse(case: str, changes: dict[str, str], words: str) -> None:
            self.expect("D104", case, "submit", "catloss", "--input", self.folder_with(sound | changes), rc=2, files={}, says=[words])

        resaved = self.folder_with({name: "\ufeff" + text.replace("\n", "\r\n") for name, text in sound.items()})
        self.expect("D104", "sound input, as a spreadsheet saves it", "submit", "catloss", "--input", resaved,
                    out=True, into=(out := self.lab.fresh("out")))
        joined = "".join(text for _, text in sorted(texts_in(out).items()))
        self.observe("D104", "the hash of its results", hashlib.sha256(joined.encode()).hexdigest(), SMALL_CATLOSS)
        for file, line, column, value in BAD_FIELDS:
            rows = [row.split(",") for row in sound[file].splitlines()]
            rows[line - 1][rows[0].index(column)] = value
            refuse(f"{value} as {column}", {file: "".join(",".join(row) + "\n" for row in rows)}, f"{file}:{line}: ")
        for case, text in ("an unknown", sound["settings.csv"] + "colour,1\n"), ("a repeated", sound["settings.csv"] + "seed,2\n"), \
                          ("a missing", re.sub("samples,.*\n", "", sound["settings.csv"])):
            refuse(f"{case} setting", {"settings.csv": text}, "settings.csv")

    def refusals_of_oasis(self: Any) -> None:
        self.expect("D106", "a sound model", "submit", "oasis", "--input", self.folder_with(MODEL), out=True, into=(out := self.lab.fresh("out")))
        rows = texts_in(out).get("il_S1_selt.csv", "").splitlines()[1:]
        self.observe("D106", "its insured loss, as a mean and as a sample", [float(row.split(",")[3]) for row in rows], [400, 400])
        for words, changes in BAD_MODELS.items():
            self.expect("D106", f"a model with {words}", "submit", "oasis", "--input", self.folder_with(MODEL | changes),
                        rc=2, files={}, says=[words], json=dict(run=None))

    def examples_as_listed(self: Any) -> None:
        """The listed settings are the defaults, so a cluster that is given them must agree with a reference that is not."""
        examples = {"hello": [], **listed_examples()}
        claims = self.folder_with({"claims.csv": "region,date,loss\nnorth,2027-01-08,1.50\nsouth,2027-02-01,2.25\n"})
        def compare(name: str) -> None:
            given = ["--input", claims] * (name == "rollup")
            plain = self.expect("D105", f"{name} without settings", "reference", name, *given, out=True)
            self.expect("D105", f"{name} as listed", "submit", name, *given, *examples[name], files=plain["files"])

        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            list(pool.map(compare, examples))
        self.observe("D105", "whether the manual's table was read", {"rollup", "braid"} <= examples.keys(), True)
        self.expect("D105", "racy", "submit", "racy", rc=3)
        self.expect("D105", "rollup without input", "submit", "rollup", rc=2)

    def first_steps(self: Any) -> None:
        """The new project is compiled with javac, since an audit has no network for Maven."""
        project = self.lab.fresh("storms")
        for words in ["new", project], ["demo"]:
            _, err, rc = self.lab.run_alone(words, "newcomer")
            self.observe("D97", f"the exit code of `{words[0]}`, which said '{err[-200:]}'", rc, 0)
        jar = self.clients.build(f"{project}.jar", *glob.glob(f"{project}/src/main/**/*.java", recursive=True))
        program = jar, f"--input={project}/input"
        self.expect("D97", "the new project's program", "submit", *program, out=True, into=(out := self.lab.fresh("out")))
        self.expect("D97", "its record", "verify", *program, f"--out={out}", json=dict(identical=True))
