"""Turns the judgements of several records into one verdict for each row of PROMISES.md."""
import os, re

WRONG, STOPPED, LOST = "P1|P3|D14", "U1|D5", "P2|U3|D16"
SOUND_RUNS = "^(?!.*Serving-(memory|stack))"
RICH_JOBS = "Counting|Passing|Circling|Fisheries|Orchards|catloss|tangle"
jobs = lambda pattern: lambda e: e["op"] == "submit" and "receipt" in e["json"] and re.search(pattern, e["job"])
faults = lambda pattern: lambda e: e["op"] == "fault" and re.fullmatch(pattern, e["kind"])
scenarios = lambda pattern: lambda e: e["op"] == "options" and re.fullmatch(pattern, e["scenario"])
listing = lambda test: lambda e: e["op"] == "status" and any(map(test, e["json"].get("runs", [])))

# Rows that are other rows in some circumstance: the events that are that circumstance, the rows, and words of the breach.
DERIVED = {
    "P5": (faults("partition|one_way|links|lost_majority|lost_state"), WRONG, ""),
    "U2": (faults("old_disk|empty_disk|vanished_disk"), f"{LOST}|{STOPPED}|D1|D3|D4", ""),
    "U4": (faults("long_kill"), "U4", ""),
    "U5": (jobs("fanout"), f"{WRONG}|U1", "fanout"),
    "U6": (jobs("tally"), f"{WRONG}|U1", "tally"),
    "U7": (faults("resets|loss|links|long_cuts"), WRONG, SOUND_RUNS),
    "U9": (jobs("Passing"), f"{WRONG}|U1", "Passing"),
    "U10": (scenarios("delays|sick_machines"), f"{WRONG}|{STOPPED}", ""),
    "U11": (lambda e: e["op"] == "copies" and e["on_voters"] >= 3, "D9", ""),
    "D7": (scenarios("long_outages|three_voters|.*_and_restarted|one_stays_down|quick_restarts|new_and_wiped|removed_beside_dead"), f"{STOPPED}|U4", ""),
    "D8": (faults("kill_all|power_cut"), STOPPED, ""),
    "D10": (faults("remove|drain"), "D10", ""),
    "D12": (lambda e: e["op"] == "submit" and e["rc"] == "killed" and " is run " in e["err"], "U1", "have not ended"),
    "D15": (jobs(RICH_JOBS), WRONG, RICH_JOBS),
    "D17": (scenarios("lost_group|fenced_apart|recovered.*|restored.*|interrupted_recovery"), f"{WRONG}|{LOST}|{STOPPED}|D3", ""),
    "D18": (scenarios("founder_rolled_back|two_old_disks|replaced_voters|reconfigured|quick_restarts"), f"{LOST}|D1|D3", ""),
    "D19": (lambda e: faults("lost_checkpoints|lost_state")(e) and e.get("files"), f"{WRONG}|{STOPPED}|P5", ""),
    "D20": (scenarios("power_cuts|power_storm|bad_disks|damaged_files|dealt_to_disks"), f"{LOST}|{STOPPED}|D7|D9", ""),
    "D23": (jobs("Counting|tally"), "U1", "have not ended"),
    "D24": (scenarios("neighbours"), f"{WRONG}|{STOPPED}", ""),
    "D25": (scenarios("unlike_machines"), WRONG, ""),
    "D26": (faults("clock"), f"{WRONG}|{LOST}|{STOPPED}", SOUND_RUNS),
    "D32": (lambda e: e["op"] in ("submit", "results") and e["rc"] == "killed" and e.get("files"), "D32", ""),
    "D33": (faults("lost_machine"), f"{LOST}|{STOPPED}", ""),
    "D38": (faults("bare_majority|scaled_down"), f"{WRONG}|{LOST}|{STOPPED}|D10", ""),
    "D40": (lambda e: e["op"] == "submit" and "key" in e, "D2|D3", ""),
    "D41": (scenarios("queued_runs|backlog|suspended_runs|tight_heaps"), f"{WRONG}|{STOPPED}|U3", ""),
    "D42": (lambda e: e["op"] == "submit" and e["job"] == "Serving-memory", "D24", "failed: "),
    "D43": (scenarios("recovered.*|restored.*|interrupted_recovery"), "D17|D4", ""),
    "D49": (jobs("Streaming"), f"{WRONG}|{LOST}|U1|D38", ""),
    "D50": (scenarios("chunks"), "D11|D32", "`results"),
    "D51": (jobs("Streaming"), f"{WRONG}|U1", "Streaming|have not ended"),
    "D52": (lambda e: e["op"] == "submit" and "--input-from" in e["args"], f"{WRONG}|U1|D11|D13", "-next"),
    "D53": (faults("lost_workers|lost_zone"), f"{WRONG}|{LOST}|{STOPPED}|D38", ""),
    "D55": (faults("preemption"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D58": (jobs("Streaming|lanescatloss"), WRONG, "Streaming|lanescatloss"),
    "D60": (scenarios("confirmed_runs"), f"{WRONG}|{LOST}|{STOPPED}|D4", ""),
    "D61": (lambda e: "spot-checks" in e.get("checks", ()), "U1|P1|P2", "disagree|disputed|not deterministic"),
    "D62": (scenarios("audited_runs"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D72": (faults("new_build"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D75": (faults("renewal"), f"{WRONG}|{STOPPED}", ""),
    "D77": (scenarios("brief_silences"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D78": (lambda e: e["op"] == "options" and e["cores"] > 1, WRONG, "Passing|Serving|Orchards|Fisheries|Swelling|catloss|tangle"),
    "D83": (scenarios("operating"), f"{WRONG}|{STOPPED}", ""),
    "D114": (scenarios("lost_zone|preempted"), f"{WRONG}|{STOPPED}", ""),
    "D116": (jobs("Shelves"), f"{WRONG}|U1", "Shelves"),
    "D117": (jobs("Ledgers"), f"{WRONG}|U1|D24", "Ledgers"),
    "D120": (lambda e: e["op"] == "submit" and e["json"].get("reuse"), f"{WRONG}|{STOPPED}|D13", ""),
    "D121": (scenarios("sick_machines"), f"{WRONG}|{STOPPED}|U10", ""),
    "D122": (listing(lambda run: run.get("suspensions")), f"{WRONG}|{LOST}|U1", ""),
    "D123": (lambda e: e["op"] == "submit" and (e["json"].get("reuse") or {}).get("skipping", {}).get("skipped"), f"{WRONG}|{STOPPED}|D13", ""),
    "D125": (scenarios("handed_over|dealt_at_moves"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D127": (scenarios("three_voters"), f"{WRONG}|{LOST}", ""),
    "D128": (faults("lost_majority"), f"{WRONG}|U1", ""),
    "D131": (scenarios("two_processes"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "D132": (jobs("Billing"), f"{WRONG}|{LOST}|D9|D17|D39|D43|D63", ""),
    "D133": (scenarios("bucket_input"), f"{WRONG}|U1|D13", ""),
    "D135": (listing(lambda run: run.get("allotted_nodes")), f"{WRONG}|{LOST}|U1", ""),
    "D136": (scenarios("staying_clients"), "D36|D74|D75|D111", ""),
    "D137": (scenarios("stalled_voters"), f"{WRONG}|{LOST}|{STOPPED}|D1|D3", ""),
    "D139": (lambda e: e["op"] == "options" and e.get("large"), f"{WRONG}|{LOST}|{STOPPED}", ""),
    "L1": (scenarios("founder_rolled_back"), f"{LOST}|D1|D3", ""),
    "L2": (scenarios("two_old_disks"), f"{LOST}|D1|D3", ""),
    "L4": (scenarios(".*_and_restarted"), f"{STOPPED}|U4", ""),
    "L5": (scenarios("one_wiped|new_and_wiped"), STOPPED, ""),
    "L12": (lambda e: e["op"] == "submit" and e["job"] == "Serving-memory", "D24", "failed: ")}


def rows():
    return re.findall(r"(?m)^\| ([PUDL]\d+) \|", open(os.path.join(os.path.dirname(__file__), "PROMISES.md")).read())


def judge(row, events, broken, tested):
    """Returns how often one record tested a row, and whether it broke it. A limit is broken if it was met."""
    occasions, is_broken = tested[row], any(promise == row for promise, _ in broken)
    if row in DERIVED:
        circumstance, others, words = DERIVED[row]
        if times := sum(bool(circumstance(e)) for e in events if not e.get("staged")):
            occasions += times
            is_broken |= any(re.fullmatch(others, promise) and re.search(words, why) for promise, why in broken)
    return occasions, is_broken


def table(audits):
    """Takes the events, broken promises and tests of each audit, by its name."""
    yield "| Row | Verdict | Audits that tested it | Broken in |\n| --- | --- | --- | --- |"
    for row in rows():
        judged = {name: judge(row, *audit) for name, audit in audits.items()}
        testers, breakers = sum(n > 0 for n, _ in judged.values()), [name for name, (_, bad) in judged.items() if bad]
        yield f"| {row} | {'broken' if breakers else 'held' if testers else 'not checked'} | {testers} | {', '.join(breakers)} |"
