package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.engine.wire.MalformedException;
import idem.engine.wire.Paged;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Results in order and by name. It is immutable, and shares its full pages with the list that it was made from. A result is an object only
 * while somebody looks at it, so a pass over {@link #blobs} costs far less than one over the results.
 */
public final class ResultList extends AbstractList<SavedResult> {
    private static final ResultList EMPTY = new ResultList(List.of(), Fingerprints.NONE);
    private static final long PLACE_BITS = 0xFFFF_FFFFL;

    /** All but the last are full. */
    private final List<ResultPage> pages;

    /** For each result, half of its name's fingerprint and then its place. It is made when first needed. */
    private volatile @Nullable Fingerprints places;

    private record Placed(int place, SavedResult result) {}

    /** How the codec writes any list of results. */
    public static final class Binder implements Paged.Binder<SavedResult, ResultPage> {
        @Override
        public List<ResultPage> pagesOf(List<SavedResult> list) {
            return of(list).pages;
        }

        @Override
        public List<SavedResult> bind(List<ResultPage> pages) {
            for (int at = 0; at < pages.size(); at++) {
                ResultPage page = pages.get(at);
                if (page.size() > ResultPage.RESULTS
                        || page.size() < (at == pages.size() - 1 ? 1 : ResultPage.RESULTS)) {
                    throw new MalformedException("a page has " + page.size() + " results");
                }
                page.check();
            }
            return new ResultList(pages, null);
        }
    }

    private ResultList(List<ResultPage> pages, @Nullable Fingerprints places) {
        this.pages = pages;
        this.places = places;
    }

    /** Takes no time for a run's results, or for any list that has been decoded. */
    public static ResultList of(List<SavedResult> results) {
        if (results instanceof ResultList list) {
            return list;
        }
        return results.isEmpty() ? EMPTY : of(results.stream());
    }

    /** Never has all the results as objects at once. */
    public static ResultList of(Stream<SavedResult> results) {
        return new ResultList(pagesOf(results), null);
    }

    /** Finds those of some names that are among {@code results}. */
    public static List<SavedResult> find(Set<String> names, List<SavedResult> results) {
        ResultList list = of(results);
        return names.stream()
                .flatMap(name -> Stream.ofNullable(list.named(name)))
                .toList();
    }

    public @Nullable SavedResult named(String name) {
        Placed found = lookUp(name);
        return found == null ? null : found.result();
    }

    /** Lists the results from a place on. */
    public Stream<SavedResult> from(int first) {
        if (first == size()) {
            return Stream.empty();
        }
        return pages.subList(first / ResultPage.RESULTS, pages.size()).stream()
                .flatMap(page -> page.results().stream())
                .skip(first % ResultPage.RESULTS);
    }

    /** Lists the blobs that hold the results. A pack is listed once for each page that has some of it. */
    public Stream<BlobRef> blobs() {
        return pages.stream().flatMap(page -> page.blobs().stream());
    }

    /** Counts the bytes that it takes, without its references to blobs. */
    public long entryBytes() {
        return pages.stream().mapToLong(page -> page.entries().length).sum();
    }

    /** Changes the references to the blobs, which must go on naming the same bytes. */
    public ResultList withBlobs(UnaryOperator<BlobRef> change) {
        return new ResultList(pages.stream().map(page -> page.withBlobs(change)).toList(), places);
    }

    /** Counts the results in the full pages with which both lists begin. That is quick if one was made from the other. */
    public int sharedWith(ResultList other) {
        int full = Math.min(size(), other.size()) / ResultPage.RESULTS;
        int same = 0;
        while (same < full && Objects.equals(pages.get(same), other.pages.get(same))) {
            same++;
        }
        return same * ResultPage.RESULTS;
    }

    /** See {@link RunState#adding}. */
    ResultList adding(List<SavedResult> more) {
        return merging(more, SavedResult::orMended);
    }

    /** Adds the results whose names are new. For any other, it keeps in the same place what {@code choice} makes of the old and the new. */
    public ResultList merging(List<SavedResult> more, BinaryOperator<SavedResult> choice) {
        Map<String, SavedResult> added = new LinkedHashMap<>();
        Map<Integer, List<SavedResult>> changedPages = new TreeMap<>();
        for (SavedResult result : more) {
            Placed known = lookUp(result.name());
            if (known == null) {
                added.merge(result.name(), result, choice);
            } else if (!choice.apply(known.result(), result).equals(known.result())) {
                List<SavedResult> page = changedPages.computeIfAbsent(
                        known.place() / ResultPage.RESULTS, at -> pages.get(at).results());
                int place = known.place() % ResultPage.RESULTS;
                page.set(place, choice.apply(page.get(place), result));
            }
        }
        if (added.isEmpty() && changedPages.isEmpty()) {
            return this;
        }
        List<ResultPage> next = new ArrayList<>(pages);
        changedPages.forEach((at, results) -> next.set(at, ResultPage.of(results)));
        List<SavedResult> open =
                size() % ResultPage.RESULTS == 0 ? List.of() : next.removeLast().results();
        next.addAll(pagesOf(Stream.concat(open.stream(), added.values().stream())));
        return new ResultList(next, withPlaces(places(), added.keySet().iterator(), size(), added.size()));
    }

    @Override
    public SavedResult get(int place) {
        return pages.get(Objects.checkIndex(place, size()) / ResultPage.RESULTS).get(place % ResultPage.RESULTS);
    }

    @Override
    public int size() {
        return pages.isEmpty()
                ? 0
                : (pages.size() - 1) * ResultPage.RESULTS + pages.getLast().size();
    }

    @Override
    public Iterator<SavedResult> iterator() {
        return from(0).iterator();
    }

    @Override
    public Spliterator<SavedResult> spliterator() {
        return Spliterators.spliterator(iterator(), size(), Spliterator.ORDERED | Spliterator.IMMUTABLE);
    }

    /** Shares the pages if it goes from the start of one to the end of the list. */
    @Override
    public ResultList subList(int first, int to) {
        Objects.checkFromToIndex(first, to, size());
        if (first == to) {
            return EMPTY;
        }
        return first % ResultPage.RESULTS == 0 && to == size()
                ? new ResultList(pages.subList(first / ResultPage.RESULTS, pages.size()), null)
                : of(from(first).limit(to - first));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ResultList list
                ? size() == list.size()
                        && IntStream.range(0, pages.size()).allMatch(at -> areEqual(pages.get(at), list.pages.get(at)))
                : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    /** Equal results may be paged differently, once a change has made two references to a pack the same. */
    private static boolean areEqual(ResultPage one, ResultPage other) {
        return Objects.equals(one, other) || one.results().equals(other.results());
    }

    private static List<ResultPage> pagesOf(Stream<SavedResult> results) {
        return results.gather(Gatherers.windowFixed(ResultPage.RESULTS))
                .map(ResultPage::of)
                .toList();
    }

    private @Nullable Placed lookUp(String name) {
        long least = Fingerprints.of(name) & ~PLACE_BITS;
        for (long candidate : places().between(least, least | PLACE_BITS)) {
            SavedResult result = get((int) candidate);
            if (result.name().equals(name)) {
                return new Placed((int) candidate, result);
            }
        }
        return null;
    }

    private Fingerprints places() {
        Fingerprints known = places;
        if (known == null) {
            known = withPlaces(
                    Fingerprints.NONE, stream().map(SavedResult::name).iterator(), 0, size());
            places = known;
        }
        return known;
    }

    private static Fingerprints withPlaces(Fingerprints known, Iterator<String> names, int first, int count) {
        return known.plus(IntStream.range(first, first + count)
                .mapToLong(place -> (Fingerprints.of(names.next()) & ~PLACE_BITS) | place));
    }
}
