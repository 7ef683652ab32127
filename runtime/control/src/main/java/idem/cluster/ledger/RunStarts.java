package idem.cluster.ledger;

import idem.engine.ports.BlobRef;
import idem.verifier.stored.Tag;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link RunStart} of each run that some voters' logs have, or once had. */
public record RunStarts(@Tag(1) Map<String, RunStart> byIdentity) {
    public static final RunStarts NONE = new RunStarts(Map.of());

    /** That a recovery has cut a run short says nothing of how far it had got. */
    public static RunStarts in(Ledger ledger) {
        return new RunStarts(ledger.runs().stream()
                .filter(run -> !run.cutShort() || run.isCancelled())
                .collect(Collectors.toMap(RunRecord::identity, RunStart::of)));
    }

    public RunStarts plus(RunStarts more) {
        Map<String, RunStart> sum = new HashMap<>(byIdentity);
        more.byIdentity.forEach((identity, start) -> sum.merge(identity, start, RunStart::merge));
        return new RunStarts(sum);
    }

    public RunStarts only(BiPredicate<String, RunStart> wanted) {
        return new RunStarts(byIdentity.entrySet().stream()
                .filter(run -> wanted.test(run.getKey(), run.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    public Stream<BlobRef> blobs() {
        return byIdentity.values().stream().flatMap(start -> start.blobs().stream());
    }
}
