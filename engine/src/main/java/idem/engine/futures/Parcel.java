package idem.engine.futures;

import static java.util.Objects.requireNonNull;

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
 * @param largeValue empty, or the words of the one future named. All the shards of a node share this array.
 */
public record Parcel(List<FutureName> names, int goodUntil, int[] contents, int[] largeValue) {
    static final int[] NO_LARGE_VALUE = {};
    static final int FOR_EVER = Integer.MAX_VALUE;

    /** Packs small values at a home whose latest checkpoint is that of epoch {@code checkpointed}. */
    static Parcel ofSmall(List<Cell> cells, int checkpointed) {
        return of(cells, CellWriter.forMessage(), checkpointed, NO_LARGE_VALUE);
    }

    static Parcel ofLarge(Cell cell, int checkpointed) {
        return of(List.of(cell), CellWriter.forParcelOf(cell.name()), checkpointed, requireNonNull(cell.words));
    }

    private static Parcel of(List<Cell> cells, CellWriter writer, int checkpointed, int[] largeValue) {
        cells.forEach(writer::add);
        var contents = new WordBuffer();
        boolean whole = writer.writeTo(contents).isEmpty();
        return new Parcel(
                cells.stream().map(Cell::name).toList(),
                whole ? FOR_EVER : checkpointed,
                Arrays.copyOf(contents.array(), contents.size()),
                largeValue);
    }

    static Parcel read(WordCursor in) {
        List<FutureName> names = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            names.add(FutureName.read(in));
        }
        return new Parcel(names, in.getInt(), in.getWords(), in.getWords());
    }

    boolean isLarge() {
        return largeValue.length > 0;
    }

    long words() {
        return (long) contents.length + largeValue.length;
    }

    void write(WordBuffer out) {
        out.putInt(names.size());
        names.forEach(name -> name.write(out));
        out.putInt(goodUntil).putWords(contents, 0, contents.length).putWords(largeValue, 0, largeValue.length);
    }
}
