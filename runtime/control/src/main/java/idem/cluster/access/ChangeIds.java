package idem.cluster.access;

import idem.cluster.ledger.NumberRanges;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says which records of the {@link ChangeLog} somebody has. It takes about one range for each leader that has logged any. */
public record ChangeIds(SortedMap<Long, NumberRanges> numbersByNonce) {
    public static final ChangeIds NONE = new ChangeIds(new TreeMap<>());

    public ChangeIds plus(Collection<Change> records) {
        SortedMap<Long, NumberRanges> all = new TreeMap<>(numbersByNonce);
        records.stream()
                .collect(Collectors.groupingBy(Change::nonce, Collectors.mapping(Change::number, Collectors.toList())))
                .forEach((nonce, numbers) -> all.merge(nonce, NumberRanges.of(numbers), NumberRanges::plus));
        return new ChangeIds(all);
    }

    public boolean include(ChangeIds others) {
        return others.numbersByNonce.entrySet().stream()
                .allMatch(theirs -> of(theirs.getKey()).plus(theirs.getValue()).equals(of(theirs.getKey())));
    }

    boolean contains(long nonce, long number) {
        return of(nonce).contains(number);
    }

    private NumberRanges of(long nonce) {
        return numbersByNonce.getOrDefault(nonce, NumberRanges.EMPTY);
    }
}
