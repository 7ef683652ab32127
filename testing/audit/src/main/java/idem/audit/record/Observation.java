package idem.audit.record;

import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** One line of the record. Times are milliseconds on the auditor's own monotonic clock. */
public sealed interface Observation {
    /** A result's name, and the SHA-256 of its bytes. */
    record Result(String name, String sha256) {}

    /** How a run ended: the hash of all histories, the requests served, and who halted or was left waiting. */
    record End(String receipt, Map<String, Long> requests, List<String> report) {}

    /** A submission was begun. Its label is unique. Unless it is {@link Accepted}, it may or may not take effect. */
    record Offered(long atMs, String label) implements Observation {}

    record Accepted(long atMs, String label, long run) implements Observation {}

    /** What the reference made of the same program and input. */
    record Expected(String label, Map<String, String> sha256ByName, End end) implements Observation {}

    /** The label of each run that the cluster knows. */
    record Roll(long askedMs, Map<Long, String> labels) implements Observation {}

    /** One answer about a run, with all of its saved results in the order saved. */
    record Listed(
            long askedMs, long answeredMs, long run, Phase phase, String error, int recoveries, List<Result> results)
            implements Observation {}

    /** The hash is the auditor's own, of the bytes that came. */
    record Fetched(long atMs, long run, Result result) implements Observation {}

    /** The cluster said that a saved result is gone, or failed to supply it once all faults had ended. */
    record Withheld(long atMs, long run, String name, String why) implements Observation {}

    record Ended(long atMs, long run, End end) implements Observation {}

    record CancelAsked(long atMs, long run) implements Observation {}

    record Cancelled(long atMs, long run) implements Observation {}

    record Fault(long atMs, String kind) implements Observation {}

    /** A run was seen with one node holding all its shards, or twice its share, which other faults can hardly touch. */
    record Gathered(long atMs, long run) implements Observation {
        public static boolean is(RunStatus run) {
            return run.owners().stream().distinct().anyMatch(node -> isOn(node, run));
        }

        /** Shards that do nothing stay where they were dealt. */
        public static boolean isOn(int node, RunStatus run) {
            List<Integer> owners = run.owners();
            int nodes = Set.copyOf(owners).size();
            return run.phase() == Phase.RUNNING
                    && run.committedEpoch() > 0
                    && owners.size() > 1
                    && Collections.frequency(owners, node) * Math.max(nodes, 2) >= 2 * owners.size();
        }
    }

    /** A run was seen spread, but with many shards on the same node as the next, which dealing them out seldom brings about. */
    record LinedUp(long atMs, long run) implements Observation {
        public static boolean is(RunStatus run) {
            List<Integer> owners = run.owners();
            long together = IntStream.range(1, owners.size())
                    .filter(shard -> owners.get(shard).equals(owners.get(shard - 1)))
                    .count();
            return run.phase() == Phase.RUNNING && Set.copyOf(owners).size() > 4 && 3 * together > owners.size();
        }
    }

    /** A run was seen with no node holding more than half of its shards, so that broken links can matter to it. */
    record Spread(long atMs, long run) implements Observation {
        public static boolean is(RunStatus run) {
            List<Integer> owners = run.owners();
            return run.phase() == Phase.RUNNING
                    && !owners.isEmpty()
                    && owners.stream().allMatch(node -> 2 * Collections.frequency(owners, node) <= owners.size());
        }
    }

    /** What a node has counted for a run. A node that restarts gets a new number. */
    record Counted(long run, int node, String counter, long count) implements Observation {}

    /** The node of a gathered run was chosen for a fault. */
    record Aimed(long atMs, String address) implements Observation {}

    /** A shard was seen to move though no node had been lost, and a fault struck at once. */
    record Moved(long atMs) implements Observation {}

    /** A stopped run's trace was fetched and checked. */
    record Traced(long atMs, long run) implements Observation {}

    /** After the control group was lost, {@code wanted} results had to be among the {@code found}. */
    record Salvaged(long atMs, String where, int wanted, int found) implements Observation {}

    /** Between these times every copy of the programs' initial states and checkpoints was destroyed. */
    record Doom(long fromMs, long untilMs) implements Observation {}

    /** Something that needs no other observation to be judged, such as an intruder being answered. */
    record Breach(long atMs, Promise promise, String what) implements Observation {}

    /** All faults have ended, and runs have had time to end. Each is read once more after this. */
    record Calm(long atMs) implements Observation {}
}
