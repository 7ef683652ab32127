package idem.engine.run;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The checkpoints of an earlier commit, which the whole run goes back to if a later one is lost. They are copied to the servers in
 * the background, so that no commit waits for those few machines. A {@linkplain ExecutionState#shelved shelved} commit has this form too, but is not copied.
 *
 * @param committed the epoch of that commit
 * @param ranMs see {@link ExecutionState#ranMs}
 * @param checkpoints by shard
 * @param secured whether the copying has ended
 */
public record Fallback(
        @Tag(1) int committed,
        @Tag(2) long ranMs,
        @Tag(3) List<List<Layer>> checkpoints,
        @Tag(4) boolean secured) {
    /** Lists the blobs of its layers, but for the image that the wiring left. */
    public Stream<BlobRef> blobs() {
        return checkpoints.stream()
                .flatMap(List::stream)
                .filter(layer -> !layer.isInitial())
                .map(Layer::blob)
                .distinct();
    }

    Fallback securedOn(Map<String, List<Integer>> holders) {
        UnaryOperator<Layer> located = layer -> new Layer(
                layer.epoch(),
                layer.blob().alsoOn(holders.getOrDefault(layer.blob().sha256(), List.of())),
                layer.offsetBytes(),
                layer.lengthBytes());
        return new Fallback(
                committed,
                ranMs,
                checkpoints.stream()
                        .map(layers -> layers.stream().map(located).toList())
                        .toList(),
                true);
    }
}
