package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Asks a home to keep some futures past the commit of an epoch. They are consecutive ones of one caller's, since a
 * pipeline has every shard hold the same long stretch of them.
 */
public record Pin(FutureName first, int count, int epoch, Kind kind) {
    private static final Kind[] KINDS = Kind.values();

    /** What the shard wants of the futures. Checkpoints hold these numbers. */
    public enum Kind {
        /** It may still read them, or pass them on. */
        HELD,
        /** It is waiting for their values. */
        LACKING,
        /** Only values that it keeps for others lead to them. */
        INDIRECT,
        /** It has forgotten those values since the commit, and so takes an indirect pin back. */
        WITHDRAWN
    }

    /** Covers some futures with the fewest pins. */
    public static List<Pin> covering(Collection<FutureName> names, int epoch, Function<FutureName, Kind> kindOf) {
        List<Pin> pins = new ArrayList<>();
        names.stream()
                .sorted(Comparator.comparingLong(FutureName::caller).thenComparingLong(FutureName::number))
                .forEach(name -> {
                    Kind kind = kindOf.apply(name);
                    Pin last = !pins.isEmpty() && pins.getLast().goesOnTo(name, kind) ? pins.removeLast() : null;
                    pins.add(
                            last == null
                                    ? new Pin(name, 1, epoch, kind)
                                    : new Pin(last.first, last.count + 1, epoch, kind));
                });
        return pins;
    }

    public static Pin read(WordCursor in) {
        return new Pin(FutureName.read(in), in.getInt(), in.getInt(), KINDS[in.getInt()]);
    }

    @SuppressWarnings("EnumOrdinal") // Kinds are only ever added.
    public void write(WordBuffer out) {
        first.write(out);
        out.putInt(count).putInt(epoch).putInt(kind.ordinal());
    }

    List<FutureName> names() {
        return LongStream.range(first.number(), first.number() + count)
                .mapToObj(number -> new FutureName(first.caller(), number))
                .toList();
    }

    private boolean goesOnTo(FutureName name, Kind nameKind) {
        return name.caller() == first.caller() && name.number() == first.number() + count && nameKind == kind;
    }
}
