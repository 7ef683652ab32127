package idem.cluster.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a command did to a run's state in formats 0 to 3, leaving out its checkpoints and its trace. */
final class OldRun {
    private OldRun() {}

    static boolean isRunning(Struct state) {
        return state.text("phase").equals("RUNNING");
    }

    /** Returns the same object if the command had no effect. */
    static Struct after(Struct state, Struct command) {
        try {
            return switch (command.kind()) {
                case "RunCommand.Reassign" -> state.with("course", reassign(state.part("course"), command));
                case "RunCommand.Commit" -> state.with("course", commit(state.part("course"), command));
                case "RunCommand.Save" -> save(state, command);
                case "RunCommand.Finish" -> stop(state, "FINISHED", command.part("outcome"), "");
                case "RunCommand.FinishInTrouble" ->
                    stop(state, "FINISHED", command.part("outcome"), command.text("trouble"));
                case "RunCommand.Fail" -> stop(state, "FAILED", null, command.text("why"));
                case "RunCommand.Cancel" -> stop(state, "CANCELLED", null, "");
                default -> throw new IllegalArgumentException(command.kind());
            };
        } catch (IndexOutOfBoundsException _) {
            String kind = command.kind().substring("RunCommand.".length());
            return stop(
                    state, "FAILED", null, "its log has a " + kind + " that does not fit it, which is a bug in Idem");
        }
    }

    static Struct stop(Struct state, String phase, @Nullable Struct outcome, String error) {
        return state.with("phase", phase).with("outcome", outcome).with("error", error);
    }

    private static Struct reassign(Struct course, Struct command) {
        long epoch = course.number("epoch");
        List<Struct> moves = command.parts("moves");
        List<Struct> shards = new ArrayList<>(course.parts("shards"));
        boolean afresh = moves.stream().anyMatch(move -> move.text("cause").equals("LOST_CHECKPOINT"));
        if (command.number("epoch") != epoch || (afresh && moves.size() != shards.size())) {
            return course;
        }
        Struct moved = Struct.of("ShardRecord").with("owner", Struct.of("Owner").with("incarnation", epoch + 1));
        moves.forEach(move -> shards.set((int) move.number("shard"), moved));
        long lost = moves.stream()
                .filter(move -> !move.text("cause").equals("PLACEMENT"))
                .count();
        return course.with("epoch", epoch + 1)
                .with("ended", course.flag("ended") && !afresh)
                .with("recoveries", course.number("recoveries") + (lost > 0 ? 1 : 0))
                .with("rollbacks", course.number("rollbacks") + lost)
                .with("ranMs", afresh ? 0 : ranMs(course))
                .with("shards", shards);
    }

    private static Struct commit(Struct course, Struct command) {
        long epoch = course.number("epoch");
        if (command.number("epoch") != epoch) {
            return course;
        }
        if (command.parts("layers").size() < course.parts("shards").size()) {
            throw new IndexOutOfBoundsException("a shard has no layers");
        }
        return course.with("epoch", epoch + 1)
                .with("committed", epoch)
                .with("ended", command.text("verdict").equals("ENDED"))
                .with("ranMs", ranMs(course) + ranMs(command));
    }

    private static long ranMs(Struct record) {
        return record.get("ranMs") instanceof Long ms ? ms : 0;
    }

    private static Struct save(Struct state, Struct command) {
        List<Struct> shards = state.part("course").parts("shards");
        int shard = (int) command.number("shard");
        if (shard < 0
                || shard >= shards.size()
                || shards.get(shard).part("owner").number("incarnation") != command.number("incarnation")) {
            return state;
        }
        Map<String, Struct> offered = new HashMap<>();
        command.parts("results").forEach(result -> offered.put(result.text("name"), result));
        List<Struct> results = new ArrayList<>(state.parts("results"));
        for (Struct saved : results) {
            Struct again = offered.remove(saved.text("name"));
            if (again != null && !OldListings.hashOf(again).equals(OldListings.hashOf(saved))) {
                return stop(
                        state,
                        "FAILED",
                        null,
                        "a replay published " + saved.text("name")
                                + " with other bytes than were saved; the saved result"
                                + " stands, but the program or a machine is not deterministic");
            }
        }
        command.parts("results").stream()
                .filter(result -> offered.containsKey(result.text("name")))
                .forEach(results::add);
        return state.with("results", results);
    }
}
