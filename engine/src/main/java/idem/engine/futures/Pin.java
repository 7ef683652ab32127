package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Asks a home to keep some futures past the commit of an epoch. They are consecutive ones of one caller's, since a
 * pipeline has every shard hold the same long stretch of them.
 *
 * @param lacking whether the shard is still waiting for their values
 */
public record Pin(FutureName first, int count, int epoch, boolean lacking) {
    /** Covers some futures with the fewest pins. */
    public static List<Pin> covering(Collection<FutureName> names, int epoch, Predicate<FutureName> isLacking) {
        List<Pin> pins = new ArrayList<>();
        names.stream()
                .sorted(Comparator.comparingLong(FutureName::caller).thenComparingLong(FutureName::number))
                .forEach(name -> {
                    boolean lacking = isLacking.test(name);
                    Pin last = !pins.isEmpty() && pins.getLast().goesOnTo(name, lacking) ? pins.removeLast() : null;
                    pins.add(
                            last == null
                                    ? new Pin(name, 1, epoch, lacking)
                                    : new Pin(last.first, last.count + 1, epoch, lacking));
                });
        return pins;
    }

    public static Pin read(WordCursor in) {
        return new Pin(FutureName.read(in), in.getInt(), in.getInt(), in.getInt() != 0);
    }

    public void write(WordBuffer out) {
        first.write(out);
        out.putInt(count).putInt(epoch).putInt(lacking ? 1 : 0);
    }

    List<FutureName> names() {
        return LongStream.range(first.number(), first.number() + count)
                .mapToObj(number -> new FutureName(first.caller(), number))
                .toList();
    }

    private boolean goesOnTo(FutureName name, boolean nameLacking) {
        return name.caller() == first.caller() && name.number() == first.number() + count && nameLacking == lacking;
    }
}
