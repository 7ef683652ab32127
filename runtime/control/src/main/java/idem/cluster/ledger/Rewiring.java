package idem.cluster.ledger;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.engine.run.Skipping;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node has made of a run's program and input, for its own build. {@link Origin} and {@link RunState} explain the fields. */
public record Rewiring(
        @Tag(1) String build,
        @Tag(2) String jdk,
        @Tag(3) String codeSha256,
        @Tag(4) BlobRef plan,
        @Tag(5) List<BlobRef> packs,
        @Tag(6) int shards,
        @Tag(7) PlacementOrder line,
        @Tag(8) @Nullable BlobRef fingerprints) {
    /** Makes one that leaves no record of its objects. */
    public Rewiring(
            String build,
            String jdk,
            String codeSha256,
            BlobRef plan,
            List<BlobRef> packs,
            int shards,
            PlacementOrder line) {
        this(build, jdk, codeSha256, plan, packs, shards, line, null);
    }

    /** Returns the state of a new run that has this plan, and the input of an {@code other}. */
    public RunState firstState(RunState other) {
        return RunState.submitted(plan, packs, shards)
                .along(line)
                .withInput(other.input())
                .withWiringInput(other.wiringInput())
                .with(Skipping.of(fingerprints));
    }

    public List<BlobRef> blobs() {
        return Stream.of(Stream.of(plan), packs.stream(), Stream.ofNullable(fingerprints))
                .flatMap(blobs -> blobs)
                .toList();
    }
}
