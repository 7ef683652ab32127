package idem.cluster.upgrade;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows an old log's runs, and gives a current entry for each old one.
 *
 * <p>An entry about a run becomes an {@link idem.cluster.ledger.Entry.Import}, which states what the old build made of it. So a
 * voter that replays the log reaches the state that another has in its snapshot, whatever today's commands would do. Each new
 * entry depends only on the old log up to there, so voters whose logs agreed still agree.
 */
final class OldLedger {
    /** Only counts a version, as every old entry did. */
    static final Struct NO_CHANGE = Struct.of("Entry.SkipRuns");

    private static final Struct NO_LINE = Struct.of("Line").with("firstHub", (long) Integer.MAX_VALUE);

    private final Layout layout;
    private final Map<Long, Struct> runs = new HashMap<>();
    private final Map<String, Long> numbers = new HashMap<>();
    private long lastRun;

    /** Of the entries that were too large for the log: those that are not whole yet, by the entry's hash and their place. */
    private final Map<String, SortedMap<Long, byte[]>> pieces = new HashMap<>();

    private long termOfPieces;

    OldLedger(Layout layout) {
        this.layout = layout;
    }

    /** Takes up an old snapshot, and returns the new one. */
    Struct startFrom(Struct ledger) {
        lastRun = ledger.number("lastRun");
        ledger.parts("runs").forEach(this::keep);
        Struct held = ledger.partOrNull("pieces");
        if (held != null) {
            held.parts("held").forEach(this::hold);
        }
        return ledger.with(
                        "runs",
                        ledger.parts("runs").stream()
                                .map(OldLedger::withoutShards)
                                .toList())
                .with("pieces", null);
    }

    /** Applies an old entry, and returns the new one. */
    Struct apply(Struct entry) {
        return switch (entry.kind()) {
            case "Entry.Submit" -> submit(entry);
            case "Entry.Advance" -> advance(entry.number("run"), entry.part("command"));
            case "Entry.Restore" -> restore(entry.part("run"));
            case "Entry.Piece" -> piece(entry);
            case "Entry.EndRecovery" ->
                entry.with("unmarked", !(layout.has("Roster", "lineage") && layout.has("Lineage", "recovered")));
            case "Entry.SkipRuns" -> {
                lastRun = Math.max(lastRun, entry.number("lastRun"));
                yield entry;
            }
            default -> entry;
        };
    }

    private Struct submit(Struct entry) {
        if (numbers.containsKey(entry.text("identity"))) {
            return NO_CHANGE;
        }
        Struct run = Struct.of("RunRecord")
                .with("id", lastRun + 1)
                .with("identity", entry.text("identity"))
                .with("origin", entry.part("origin"))
                .with("state", entry.part("state"))
                .with("cutShort", false)
                .with("unconfirmed", List.of());
        return change(run, List.of());
    }

    private Struct advance(long id, Struct command) {
        Struct run = runs.get(id);
        if (run == null || !OldRun.isRunning(run.part("state"))) {
            return NO_CHANGE;
        }
        Struct state = OldRun.after(run.part("state"), command);
        @SuppressWarnings("ReferenceEquality") // A save that was fenced off left no traces.
        boolean saved =
                command.kind().equals("RunCommand.Save") && state != run.part("state") && OldRun.isRunning(state);
        return change(run.with("state", state), saved ? command.parts("traces") : List.of());
    }

    private Struct restore(Struct found) {
        Struct known = runs.get(numbers.get(found.text("identity")));
        if (known == null) {
            long number = found.number("number");
            return change(
                    OldListings.restored(number != 0 && !runs.containsKey(number) ? number : lastRun + 1, found),
                    List.of());
        }
        // The builds that had no lineage always left a running run alone.
        return OldRun.isRunning(known.part("state")) && !layout.has("Roster", "lineage")
                ? NO_CHANGE
                : change(OldListings.completed(known, found), List.of());
    }

    private Struct piece(Struct piece) {
        SortedMap<Long, byte[]> held = hold(piece);
        if (held.size() < piece.number("count")) {
            return NO_CHANGE;
        }
        pieces.remove(piece.text("whole"));
        var whole = new ByteArrayOutputStream();
        held.values().forEach(whole::writeBytes);
        return apply(OldDecoder.decode(layout, "Entry", whole.toByteArray()));
    }

    private SortedMap<Long, byte[]> hold(Struct piece) {
        if (piece.number("term") != termOfPieces) {
            pieces.clear();
            termOfPieces = piece.number("term");
        }
        SortedMap<Long, byte[]> held = pieces.computeIfAbsent(piece.text("whole"), _ -> new TreeMap<>());
        held.put(piece.number("index"), (byte[]) piece.require("bytes"));
        return held;
    }

    private Struct change(Struct run, List<Struct> traces) {
        Struct former = keep(run);
        List<Struct> before = former == null ? List.of() : former.part("state").parts("results");
        List<Struct> after = run.part("state").parts("results");
        SortedMap<Long, Struct> changed = new TreeMap<>();
        for (int place = 0; place < after.size(); place++) {
            if (place >= before.size() || !after.get(place).equals(before.get(place))) {
                changed.put((long) place, after.get(place));
            }
        }
        Struct brief = run.part("state")
                .with("results", null)
                .with("trace", Struct.of("RunTrace").with("results", traces));
        return Struct.of("Entry.Import")
                .with("run", withoutShards(run.with("state", brief)))
                .with("results", changed)
                .with("count", (long) after.size());
    }

    /** Returns the record that this one replaces. */
    private @Nullable Struct keep(Struct run) {
        lastRun = Math.max(lastRun, run.number("id"));
        numbers.put(run.text("identity"), run.number("id"));
        return runs.put(run.number("id"), run);
    }

    /** Only the build that began a run can carry it on, so its initial state and its checkpoints are of no use. */
    private static Struct withoutShards(Struct run) {
        Struct state = run.part("state");
        Struct course = state.part("course").with("shards", null).with("slackWords", null);
        return run.with("state", state.with("packs", null).with("line", NO_LINE).with("course", course));
    }
}
