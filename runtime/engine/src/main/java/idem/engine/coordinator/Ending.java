package idem.engine.coordinator;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SkippedPart;
import idem.engine.run.Skipping;
import idem.engine.skipping.Profiles;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Stores the outcome of a run that has ended, with what it takes from a base or leaves to later runs, and makes the command that says so. */
final class Ending {
    private Ending() {}

    static CompletableFuture<RunCommand> of(OutcomeCollector parts, Skipping skipping, Blobs blobs) {
        Outcome own = parts.outcome();
        BlobRef skipped = skipping.skippedPart();
        if (skipping.isProbing()) {
            return CompletableFuture.completedFuture(new RunCommand.Probed(own.succeeded()));
        } else if (skipped == null) {
            List<byte[]> profiles = skipping.fingerprints() != null && own.succeeded() ? parts.profiles() : List.of();
            return store(own, profiles, blobs);
        } else if (!own.succeeded()) {
            return CompletableFuture.completedFuture(
                    new RunCommand.RunWhole("the objects that ran did not all get to their end"));
        }
        Map<Integer, History> histories = new TreeMap<>(parts.histories());
        return blobs.get(skipped)
                .thenApply(bytes -> Optional.of(SkippedPart.CODEC.decode(bytes)))
                .exceptionally(_ -> Optional.empty())
                .thenCompose(part -> part.isPresent()
                        ? join(own, histories, part.get(), blobs)
                        : CompletableFuture.completedFuture(
                                new RunCommand.RunWhole("the histories of the skipped objects are lost")));
    }

    private static CompletableFuture<RunCommand> join(
            Outcome own, Map<Integer, History> histories, SkippedPart skipped, Blobs blobs) {
        Optional<String> other = skipped.repeated().entrySet().stream()
                .map(expected ->
                        Map.entry(Objects.requireNonNull(histories.get(expected.getKey())), expected.getValue()))
                .filter(pair -> pair.getKey().hash() != pair.getValue())
                .map(pair -> pair.getKey().name())
                .findFirst();
        if (other.isPresent()) {
            return CompletableFuture.completedFuture(new RunCommand.Fail("nothing has changed for " + other.get()
                    + ", but it has another history than in the run that is being reused" + RunState.EITHER_IS_WRONG));
        }
        histories.putAll(skipped.histories());
        Map<String, Long> requests = new TreeMap<>(own.requestsByMethod());
        skipped.requestsByMethod().forEach((method, count) -> requests.merge(method, count, Long::sum));
        return store(
                new Outcome(
                        List.copyOf(histories.values()),
                        own.children(),
                        requests,
                        own.failures(),
                        own.waits(),
                        own.thrown(),
                        own.traces()),
                List.of(),
                blobs);
    }

    private static CompletableFuture<RunCommand> store(Outcome outcome, List<byte[]> profiles, Blobs blobs) {
        CompletableFuture<BlobRef> stored =
                blobs.putDurable(RecordCodec.of(Outcome.class).encode(outcome));
        return profiles.isEmpty()
                ? stored.thenApply(blob -> RunCommand.finish(outcome, blob))
                : stored.thenCombine(blobs.putDurable(Profiles.join(profiles)), RunCommand.Finish::new);
    }
}
