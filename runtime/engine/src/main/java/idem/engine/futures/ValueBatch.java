package idem.engine.futures;

import static java.util.Objects.requireNonNull;

import idem.engine.run.Owner;
import idem.engine.trace.Arrival;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Settled futures on their way from their home to the nodes that subscribed.
 *
 * @param taint the home's {@link idem.engine.run.Taint} when it packed them
 * @param goodUntil the latest checkpoint that a shard may have taken and still open it. A value batch can mention further,
 *     unresolved futures, which nobody pins while it travels, so after a later epoch their homes may have forgotten them.
 *     A shard that has pinned them in all those epochs may open it all the same.
 * @param contents as {@link CellWriter} writes them
 * @param largeValue empty, or the words of the one future named. All the shards of a node share this array.
 * @param chain what the values waited for, as the trace has it; empty if they were ready before they were wanted
 */
public record ValueBatch(
        Origin origin,
        int taint,
        List<FutureName> names,
        int goodUntil,
        int[] contents,
        int[] largeValue,
        byte[] chain) {
    static final int[] NO_LARGE_VALUE = {};
    static final int FOR_EVER = Integer.MAX_VALUE;

    /** The copy of the home that packed it. Once that is fenced off, nobody may take its word, as with a batch. */
    public record Origin(int shard, int incarnation) {
        public boolean isFencedOffBy(List<Owner> owners) {
            return !owners.isEmpty() && incarnation < owners.get(shard).incarnation();
        }
    }

    /** Packs small values at a home whose latest checkpoint is that of epoch {@code checkpointed}. */
    static ValueBatch ofSmall(Origin origin, int taint, List<Cell> cells, int checkpointed, byte[] chain) {
        return of(origin, taint, cells, CellWriter.forValueBatch(), checkpointed, NO_LARGE_VALUE, chain);
    }

    static ValueBatch ofLarge(Origin origin, int taint, Cell cell, int checkpointed, byte[] chain) {
        return of(
                origin,
                taint,
                List.of(cell),
                CellWriter.forValueBatchOf(cell.name()),
                checkpointed,
                requireNonNull(cell.words),
                chain);
    }

    private static ValueBatch of(
            Origin origin,
            int taint,
            List<Cell> cells,
            CellWriter writer,
            int checkpointed,
            int[] largeValue,
            byte[] chain) {
        cells.forEach(writer::addWanted);
        var contents = new WordBuffer();
        boolean whole = writer.writeTo(contents).isEmpty();
        return new ValueBatch(
                origin,
                taint,
                cells.stream().map(Cell::name).toList(),
                whole ? FOR_EVER : checkpointed,
                Arrays.copyOf(contents.array(), contents.size()),
                largeValue,
                chain);
    }

    static ValueBatch read(WordCursor in) {
        var origin = new Origin(in.getInt(), in.getInt());
        int taint = in.getInt();
        List<FutureName> names = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            names.add(FutureName.read(in));
        }
        int goodUntil = in.getInt();
        int[] contents = in.getWords();
        byte[] chain = in.getBytes();
        return new ValueBatch(origin, taint, names, goodUntil, contents, in.getWords(), chain);
    }

    /** Returns it as it is kept for those who want it later, and so do not wait for whatever it did. */
    ValueBatch withoutChain() {
        return new ValueBatch(origin, taint, names, goodUntil, contents, largeValue, Arrival.NO_CHAIN);
    }

    /** Lists the futures that it mentions without their values. */
    List<FutureName> lacking() {
        var in = new WordCursor(contents);
        List<FutureName> lacking = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            FutureName name = FutureName.read(in);
            int kind = in.getInt();
            if (kind == CellWriter.UNRESOLVED || kind == CellWriter.AT_HOME) {
                lacking.add(name);
            }
        }
        return lacking;
    }

    boolean isLarge() {
        return largeValue.length > 0;
    }

    long words() {
        return (long) contents.length + largeValue.length;
    }

    /** Returns a packet of what {@code out} holds and then this. A large value is copied only once. */
    byte[] toPacket(WordBuffer out) {
        out.putInt(origin.shard).putInt(origin.incarnation).putInt(taint).putInt(names.size());
        names.forEach(name -> name.write(out));
        out.putInt(goodUntil).putWords(contents, 0, contents.length).putBytes(chain);
        return out.putInt(largeValue.length).toBytesWith(largeValue);
    }
}
