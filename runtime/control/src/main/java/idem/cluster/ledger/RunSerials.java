package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A set of runs, by their serials. Those are consecutive under one leader, so thousands of runs take a few bytes. */
public record RunSerials(SortedMap<Long, NumberRanges> byNonce) {
    public static final RunSerials NONE = new RunSerials(new TreeMap<>());

    /** A serial that is not known is in no set. */
    public boolean contains(RunSerial serial) {
        return serial.isKnown() && numbersOf(serial.nonce()).contains(serial.number());
    }

    public RunSerials plus(Collection<RunSerial> more) {
        SortedMap<Long, NumberRanges> next = new TreeMap<>(byNonce);
        grouped(more).forEach((nonce, numbers) -> next.merge(nonce, NumberRanges.of(numbers), NumberRanges::plus));
        return new RunSerials(next);
    }

    RunSerials minus(Collection<RunSerial> gone) {
        SortedMap<Long, NumberRanges> next = new TreeMap<>(byNonce);
        grouped(gone).forEach((nonce, numbers) -> next.computeIfPresent(nonce, (_, own) -> own.minus(numbers)));
        next.values().removeIf(NumberRanges.EMPTY::equals);
        return new RunSerials(next);
    }

    /** Counts those that another set lacks. */
    public long countBeyond(RunSerials others) {
        return byNonce.entrySet().stream()
                .mapToLong(own -> {
                    NumberRanges theirs = others.numbersOf(own.getKey());
                    return own.getValue().plus(theirs).count() - theirs.count();
                })
                .sum();
    }

    private NumberRanges numbersOf(long nonce) {
        return byNonce.getOrDefault(nonce, NumberRanges.EMPTY);
    }

    private static Map<Long, List<Long>> grouped(Collection<RunSerial> serials) {
        return serials.stream()
                .filter(RunSerial::isKnown)
                .collect(Collectors.groupingBy(
                        RunSerial::nonce, Collectors.mapping(RunSerial::number, Collectors.toList())));
    }
}
