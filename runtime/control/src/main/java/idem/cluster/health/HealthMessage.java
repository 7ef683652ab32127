package idem.cluster.health;

import idem.engine.wire.RecordCodec;
import java.util.List;

/** What nodes say to each other about health. Each is repeated for as long as it matters. */
sealed interface HealthMessage {
    RecordCodec<HealthMessage> CODEC = RecordCodec.of(HealthMessage.class);

    /** From a judge to a node that has lately sent it nothing. */
    record Probe() implements HealthMessage {}

    record Echo() implements HealthMessage {}

    /** To its judges, from a node that may soon stand still for so long, as in a full collection of a large heap. */
    record Notice(long pauseMs) implements HealthMessage {}

    /** From a judge to the leader, shortly before it would accuse some nodes. It is not repeated, and counts towards no verdict. */
    record Warning(int judge, List<Integer> silent) implements HealthMessage {}

    /**
     * From a judge to the leader. A judge that hears nobody at all names only itself.
     *
     * @param refused those of the {@code silent} nodes whose machines say that nothing listens there
     */
    record Accusation(int judge, List<Integer> silent, List<Integer> refused) implements HealthMessage {}

    /** From a voter to the others. */
    record LeaderSilent(long term) implements HealthMessage {}

    /** From the leader to a node that it has cause to doubt, since {@code sinceNs} by the leader's clock. */
    record Challenge(int node, long sinceNs) implements HealthMessage {}

    record Answer(int node, long sinceNs) implements HealthMessage {}

    /** From a node that has heard that it is suspected, to ask for a challenge. */
    record Appeal(int node) implements HealthMessage {}

    default byte[] encode() {
        return CODEC.encode(this);
    }
}
