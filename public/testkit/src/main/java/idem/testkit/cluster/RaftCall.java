package idem.testkit.cluster;

import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.engine.wire.RecordCodec;

/** What the modelled replicas say to each other. An entry travels by its name, and brings its whole log with it. */
sealed interface RaftCall {
    RecordCodec<RaftCall> CALLS = RecordCodec.of(RaftCall.class);
    RecordCodec<Answer> ANSWERS = RecordCodec.of(Answer.class);

    /** A trial names the term before the one that it is for, and promises nothing. */
    record Vote(long term, String candidate, LogPosition log, boolean trial, boolean established) implements RaftCall {}

    record Append(long term, Address leader, int entry) implements RaftCall {}

    /** Offers a log that no leader is sending. */
    record Relay(int entry) implements RaftCall {}

    record TakeOver(long term) implements RaftCall {}

    record Answer(long term, boolean granted) {}
}
