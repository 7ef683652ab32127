package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Settled futures on their way from their home to the nodes that subscribed.
 *
 * @param goodUntil the latest checkpoint that a shard may have taken and still open it. A parcel can mention further,
 *     unsettled futures, which nobody pins while it travels, so after a later epoch their homes may have forgotten them.
 * @param contents as {@link CellWriter} writes them
 */
public record Parcel(List<FutureName> names, int goodUntil, int[] contents) {
    static final int FOR_EVER = Integer.MAX_VALUE;

    static Parcel of(List<FutureName> names, int goodUntil, WordBuffer contents) {
        return new Parcel(names, goodUntil, Arrays.copyOf(contents.array(), contents.size()));
    }

    static Parcel read(WordCursor in) {
        List<FutureName> names = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            names.add(FutureName.read(in));
        }
        return new Parcel(names, in.getInt(), in.getWords());
    }

    void write(WordBuffer out) {
        out.putInt(names.size());
        names.forEach(name -> name.write(out));
        out.putInt(goodUntil).putWords(contents, 0, contents.length);
    }
}
