package idem.engine.host;

import idem.engine.insight.CoreActivity;
import idem.engine.insight.CoreUsage;
import idem.engine.insight.HostView;
import idem.engine.insight.ObjectSummary;
import idem.engine.insight.SummaryBuilder;
import idem.engine.insight.UnresponsiveShard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Answers an operator's questions about a node's shards. The host calls it under its own lock. */
final class Inspector {
    /** A slice takes milliseconds, so a shard that is silent for this long is worth reporting as such. */
    private static final long PATIENCE_MS = 1000;

    private final LongSupplier nanoClock;
    private final Profile profile = new Profile();
    private int committed;
    private long committedNs;

    Inspector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        committedNs = nanoClock.getAsLong();
    }

    void tick(Collection<ShardRunner> runners, int committedEpoch) {
        if (committedEpoch != committed) {
            committed = committedEpoch;
            committedNs = nanoClock.getAsLong();
        }
        profile.add(runners.stream()
                .map(ShardRunner::coreActivity)
                .filter(Objects::nonNull)
                .toList());
    }

    /** Asks every shard to describe itself, and answers within a second whether or not they all do. */
    CompletableFuture<HostView> inspect(Map<Integer, ShardRunner> live, long backlogBytes, boolean backlogFull) {
        Map<Integer, ShardRunner> runners = new TreeMap<>(live);
        Map<String, Double> coresByObject = profile.coresByName(CoreActivity::object);
        CoreUsage effort = profile.effort();
        long ageMs = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - committedNs);
        var tally = new SummaryBuilder();
        profile.coresByName(CoreActivity::type).forEach(tally::addCores);

        Map<Integer, CompletableFuture<ObjectSummary>> asked = new TreeMap<>();
        runners.forEach((shard, runner) -> asked.put(shard, ask(runner, coresByObject)));
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> {
                    List<UnresponsiveShard> silent = new ArrayList<>();
                    runners.forEach((shard, runner) -> {
                        CompletableFuture<ObjectSummary> answer = Objects.requireNonNull(asked.get(shard));
                        if (answer.isCompletedExceptionally()) {
                            silent.add(runner.silence(shard));
                        } else {
                            tally.add(answer.resultNow());
                        }
                    });
                    return new HostView(
                            runners.size(), silent, tally.objectSummary(), effort, ageMs, backlogBytes, backlogFull);
                });
    }

    private static CompletableFuture<ObjectSummary> ask(ShardRunner runner, Map<String, Double> coresByObject) {
        var answer = new CompletableFuture<ObjectSummary>();
        // A shard that comes to the question too late skips it. An error is not caught, since no shard may outlive one.
        runner.send(shard -> {
            try {
                if (!answer.isDone()) {
                    answer.complete(shard.objectSummary(coresByObject));
                }
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer.orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
    }
}
