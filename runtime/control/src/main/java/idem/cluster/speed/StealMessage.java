package idem.cluster.speed;

import idem.engine.wire.RecordCodec;
import java.util.List;

/** What the nodes say to each other about the time that their hypervisors take. */
sealed interface StealMessage {
    RecordCodec<StealMessage> CODEC = RecordCodec.of(StealMessage.class);

    /** From a node to the leader. */
    record Lost(int node, Steal steal) implements StealMessage {}

    /** From the leader to the other voters, so that its successor gives these nodes no work before it has heard from them. */
    record Preempted(List<Integer> nodes) implements StealMessage {}
}
