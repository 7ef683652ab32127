package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A set of numbers, as ranges that are in order and don't touch. */
public record NumberRanges(@Tag(1) List<Span> spans) {
    public static final NumberRanges EMPTY = new NumberRanges(List.of());

    /** Includes both ends. */
    public record Span(@Tag(1) long first, @Tag(2) long last) {}

    public static NumberRanges of(Collection<Long> numbers) {
        return joining(numbers.stream().map(number -> new Span(number, number)));
    }

    public boolean contains(long number) {
        int found = Collections.binarySearch(spans, new Span(number, number), Comparator.comparingLong(Span::first));
        int before = -found - 2;
        return found >= 0 || (before >= 0 && number <= spans.get(before).last);
    }

    /** Returns 0 if there is none. */
    public long highest() {
        return spans.isEmpty() ? 0 : spans.getLast().last;
    }

    public long count() {
        return spans.stream().mapToLong(span -> span.last - span.first + 1).sum();
    }

    public NumberRanges plus(NumberRanges more) {
        return joining(Stream.concat(spans.stream(), more.spans.stream()));
    }

    NumberRanges minus(Collection<Long> numbers) {
        NavigableSet<Long> gaps = new TreeSet<>(numbers);
        List<Span> left = new ArrayList<>();
        for (Span span : spans) {
            long first = span.first;
            for (long gap : gaps.subSet(span.first, true, span.last, true)) {
                left.add(new Span(first, gap - 1));
                first = gap + 1;
            }
            left.add(new Span(first, span.last));
        }
        return joining(left.stream().filter(span -> span.first <= span.last));
    }

    private static NumberRanges joining(Stream<Span> spans) {
        List<Span> joined = new ArrayList<>();
        for (Span next : spans.sorted(Comparator.comparingLong(Span::first)).toList()) {
            if (joined.isEmpty() || next.first > joined.getLast().last + 1) {
                joined.add(next);
            } else {
                Span previous = joined.removeLast();
                joined.add(new Span(previous.first, Math.max(previous.last, next.last)));
            }
        }
        return new NumberRanges(List.copyOf(joined));
    }
}
