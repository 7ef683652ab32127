package idem.engine.run;

import idem.engine.ports.Network;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Commits independent checkpoints, all that are waiting in one entry. The coordinator calls it under its own lock. */
final class Offers {
    private final Network network;
    private final Function<RunCommand, CompletableFuture<?>> propose;
    private final Map<Integer, Report.Offer> unanswered = new TreeMap<>();
    private final AtomicBoolean proposing = new AtomicBoolean();

    Offers(Network network, Function<RunCommand, CompletableFuture<?>> propose) {
        this.network = network;
        this.propose = propose;
    }

    void hear(Report.Offer offer) {
        unanswered.put(offer.shard(), offer);
    }

    /** Answers from the state alone: a fenced copy that believed in its commit would have senders trim too much. */
    void advance(Course course) {
        unanswered.values().removeIf(offer -> {
            ShardRecord record = course.shards().get(offer.shard());
            if (record.owner().incarnation() != offer.incarnation()) {
                return true;
            }
            if (record.serial() == offer.serial()) {
                var committed = new Direction.Committed(offer.shard(), offer.incarnation(), offer.serial());
                network.toHost(record.owner().node(), committed.toPacket());
            }
            return record.serial() >= offer.serial();
        });
        if (!unanswered.isEmpty() && proposing.compareAndSet(false, true)) {
            var _ = propose.apply(new RunCommand.CommitShards(List.copyOf(unanswered.values())))
                    .whenComplete((_, _) -> proposing.set(false));
        }
    }
}
