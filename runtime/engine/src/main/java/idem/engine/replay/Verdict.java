package idem.engine.replay;

import idem.engine.wire.RecordCodec;
import java.util.List;

/**
 * What the replay of a {@link Sample} has shown.
 *
 * @param same how many stretches came out the same
 * @param unknown how many could not be taken to their ends
 * @param difference names a stretch that came out otherwise, or is empty
 * @param cpuNs what the replay cost
 * @param startNs what it cost besides, if a process had to be started or the program to be loaded
 */
public record Verdict(int same, int unknown, String difference, long cpuNs, long startNs, List<ClassCost> classes) {
    public static final RecordCodec<Verdict> CODEC = RecordCodec.of(Verdict.class);
    public static final Verdict NOTHING = new Verdict(0, 0, "", 0, 0, List.of());

    /** What it took to record and to replay the stretches of one class. */
    public record ClassCost(String type, long ns) {}

    public Verdict costing(long replayNs, long besidesNs) {
        return new Verdict(same, unknown, difference, replayNs, besidesNs, classes);
    }
}
