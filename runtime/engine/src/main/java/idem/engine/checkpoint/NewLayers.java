package idem.engine.checkpoint;

import idem.engine.snapshot.Image;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.List;

/** A few layers that go on top of some of the previous checkpoint: those with a bit in {@code kept}, from the oldest. */
public record NewLayers(@Tag(1) List<Layer> layers, @Tag(2) int kept) {
    public long bytes() {
        return layers.stream()
                .filter(layer -> !layer.isInitial())
                .mapToLong(Layer::lengthBytes)
                .sum();
    }

    /** Returns the checkpoint that they make with the {@code previous} one. */
    public List<Layer> on(List<Layer> previous) {
        List<Layer> all = new ArrayList<>(Image.select(previous, kept));
        all.addAll(layers);
        return all;
    }
}
