"""The input of the jobs that use collections, and the judge of their references, with which every run is then compared."""
import pathlib, random
from collections.abc import Iterator
from records import Event, said

POLICIES = 5000
PARTS = {"Ledgers-whole": 1, "Ledgers-parts": 11}
PROMISE_OF = {"Ledgers": "D117", "Shelves": "D116"}


def draw_jobs(rng: random.Random, scale: float) -> dict[str, dict[str, int]]:
    """Both `Ledgers` have the same rows, in other files, with other workers and memory."""
    rows = dict(rows=int(100_000 * scale), policies=POLICIES, work=3000)
    shelves = {f"Shelves-{count}": dict(seed=rng.randrange(1 << 30), shelves=count, rounds=int(400 * scale), work=30_000) for count in (3, 12)}
    return {**shelves, "Ledgers-whole": dict(rows, workers=3, memory=1 << 28), "Ledgers-parts": dict(rows, workers=12, memory=1 << 22)}


def write_claims(folder: str, seed: int, rows: int, parts: int) -> None:
    rng = random.Random(seed)
    lines = [f"{n},{rng.randrange(POLICIES) if n % 3 else 0},{rng.lognormvariate(5, 3):.6f}\n" for n in range(rows)]
    cuts = [0, *sorted(rng.sample(range(1, rows), parts - 1)), rows]
    (claims := pathlib.Path(folder, "claims")).mkdir(parents=True)
    for part, (start, end) in enumerate(zip(cuts, cuts[1:])):
        (claims / f"part-{part}.csv").write_text("id,policy,loss\n" + "".join(lines[start:end]))


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    references = [e for e in events if e["op"] == "reference"]
    for e in references:
        if promise := PROMISE_OF.get(e["job"].split("-")[0]):
            yield e["rc"] == 0, promise, f"{e['job']} fails its own checks: {said(e)}"
    ledgers = [e for e in references if e["job"] in PARTS]
    for one, other in zip(ledgers, ledgers[1:]):
        yield one["files"] == other["files"], "D117", f"{one['job']} and {other['job']} have the same rows, and other results"
