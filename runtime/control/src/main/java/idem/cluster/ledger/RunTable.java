package idem.cluster.ledger;

import idem.engine.run.RunState;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The ledger's runs, in the order of their numbers. It is immutable, and its versions share all that has not changed. So changing a
 * run, finding one, listing those that are running and comparing two versions all take no pass over the runs that are merely kept.
 */
public final class RunTable extends AbstractList<RunRecord> {
    public static final RunTable EMPTY = new RunTable(new RunRecord[0][], TreePSet.empty(Label.ORDER));

    /** A page has the runs whose numbers differ only in so many of their last bits. */
    private static final int PAGE_BITS = 7;

    /** The runs that routine work looks for, of which there are usually few. */
    public enum Kind {
        /** Those that have not stopped, with those that are queued. */
        RUNNING(RunRecord::isRunning),
        STOPPED_WITH_INPUT(run -> !run.isRunning() && !run.state().input().isEmpty()),
        STOPPED_WITH_TRACE(
                run -> !run.isRunning() && !run.state().trace().results().isEmpty()),
        DISAGREED(run -> RunState.disputesResults(run.state().error())),
        WITHOUT_SERIAL(run -> !run.serial().isKnown());

        @SuppressWarnings("ImmutableEnumChecker") // None of them has any state.
        private final Predicate<RunRecord> includes;

        Kind(Predicate<RunRecord> includes) {
            this.includes = includes;
        }
    }

    private enum Field {
        KIND,
        IDENTITY,
        KEY,
        TWIN_OF
    }

    /** Says that the run with a number has some text in a field. */
    private record Label(Field field, String text, long run) {
        static final Comparator<Label> ORDER =
                Comparator.comparing(Label::field).thenComparing(Label::text).thenComparingLong(Label::run);
    }

    /** None is empty. */
    private final RunRecord[][] pages;

    /** How many runs there are up to the end of each page. */
    private final int[] ends;

    private final TreePSet<Label> labels;
    private volatile @Nullable List<RunRecord> running;

    private RunTable(RunRecord[][] pages, TreePSet<Label> labels) {
        this.pages = pages;
        this.labels = labels;
        ends = new int[pages.length];
        for (int page = 0, count = 0; page < pages.length; page++) {
            count += pages[page].length;
            ends[page] = count;
        }
    }

    /** Takes no time if the list is a table already. */
    public static RunTable of(List<RunRecord> runs) {
        return runs instanceof RunTable table ? table : EMPTY.withAll(runs);
    }

    @Override
    public int size() {
        return ends.length == 0 ? 0 : ends[ends.length - 1];
    }

    @Override
    public RunRecord get(int place) {
        int found = Arrays.binarySearch(ends, Objects.checkIndex(place, size()));
        int page = found < 0 ? -found - 1 : found + 1;
        return pages[page][place - ends[page] + pages[page].length];
    }

    public Optional<RunRecord> numbered(long id) {
        int page = pageOf(id);
        int place = page < 0 ? -1 : placeOf(id, pages[page]);
        return place < 0 ? Optional.empty() : Optional.of(pages[page][place]);
    }

    public Optional<RunRecord> withIdentity(String identity) {
        return labelled(Field.IDENTITY, identity).stream().findFirst();
    }

    /** Two histories may each have given a key to a run. */
    public List<RunRecord> withKey(String key) {
        return labelled(Field.KEY, key);
    }

    /** Finds the runs that have a text as their identity, key or number. */
    public Stream<RunRecord> named(String name) {
        Optional<RunRecord> numbered =
                name.matches("[1-9]\\d{0,17}") ? numbered(Long.parseLong(name)) : Optional.empty();
        return Stream.of(withIdentity(name).stream(), withKey(name).stream(), numbered.stream())
                .flatMap(runs -> runs);
    }

    public List<RunRecord> twinsOf(String identity) {
        return labelled(Field.TWIN_OF, identity);
    }

    public List<RunRecord> ofKind(Kind kind) {
        return labelled(Field.KIND, kind.name());
    }

    /** Does as {@link #ofKind}, once for each version, since a leader asks many times in each tick. */
    List<RunRecord> running() {
        List<RunRecord> known = running;
        if (known == null) {
            known = List.copyOf(ofKind(Kind.RUNNING));
            running = known;
        }
        return known;
    }

    /** Lists the runs that have higher numbers. */
    public List<RunRecord> after(long id) {
        return subList(countUpTo(id), size());
    }

    /** Adds a run, or replaces the one with its number. */
    RunTable with(RunRecord run) {
        return replacing(run.id(), run);
    }

    RunTable withAll(List<RunRecord> runs) {
        RunTable next = this;
        for (RunRecord run : runs) {
            next = next.with(run);
        }
        return next;
    }

    RunTable without(List<RunRecord> runs) {
        RunTable next = this;
        for (RunRecord run : runs) {
            next = next.replacing(run.id(), null);
        }
        return next;
    }

    /** Passes over all the runs. The change must return the very record that it leaves as it is. */
    @SuppressWarnings("ReferenceEquality")
    RunTable changed(UnaryOperator<RunRecord> change) {
        RunTable next = this;
        for (RunRecord run : this) {
            RunRecord after = change.apply(run);
            next = after == run ? next : next.with(after);
        }
        return next;
    }

    /** Hands over, for each number whose record is not the very same in the {@code other} version, that record and this one's. */
    @SuppressWarnings("ReferenceEquality")
    public void forEachChangeSince(RunTable other, BiConsumer<@Nullable RunRecord, @Nullable RunRecord> taker) {
        for (int theirs = 0, own = 0; theirs < other.pages.length || own < pages.length; ) {
            if (theirs < other.pages.length && own < pages.length && other.pages[theirs] == pages[own]) {
                theirs++;
                own++;
                continue;
            }
            long key = Math.min(other.keyAt(theirs), keyAt(own));
            RunRecord[] before = other.keyAt(theirs) == key ? other.pages[theirs++] : new RunRecord[0];
            RunRecord[] after = keyAt(own) == key ? pages[own++] : new RunRecord[0];
            for (int was = 0, is = 0; was < before.length || is < after.length; ) {
                long id = Math.min(idAt(was, before), idAt(is, after));
                RunRecord old = idAt(was, before) == id ? before[was++] : null;
                RunRecord now = idAt(is, after) == id ? after[is++] : null;
                if (old != now) {
                    taker.accept(old, now);
                }
            }
        }
    }

    /** Lists the runs of the {@code other} version whose numbers this one lacks. */
    public List<RunRecord> goneSince(RunTable other) {
        List<RunRecord> gone = new ArrayList<>();
        forEachChangeSince(other, (old, now) -> {
            if (old != null && now == null) {
                gone.add(old);
            }
        });
        return gone;
    }

    /** Lists the records that the {@code other} version lacks. */
    public List<RunRecord> changedSince(RunTable other) {
        List<RunRecord> changed = new ArrayList<>();
        forEachChangeSince(other, (_, now) -> {
            if (now != null) {
                changed.add(now);
            }
        });
        return changed;
    }

    private RunTable replacing(long id, @Nullable RunRecord run) {
        int page = pageOf(id);
        RunRecord[] old = page < 0 ? new RunRecord[0] : pages[page];
        int place = placeOf(id, old);
        RunRecord[] records = spliced(old, place, run);
        List<Label> was = labelsOf(place < 0 ? null : old[place]);
        List<Label> is = labelsOf(run);
        return new RunTable(
                spliced(pages, page, records.length == 0 ? null : records),
                was.equals(is) ? labels : labels.minusAll(was).plusAll(is));
    }

    /** Replaces, removes or inserts an element at a place that a binary search has given. */
    private static <T> T[] spliced(T[] array, int found, @Nullable T element) {
        int place = found < 0 ? -found - 1 : found;
        int removed = found < 0 ? 0 : 1;
        int added = element == null ? 0 : 1;
        T[] next = Arrays.copyOf(array, array.length - removed + added);
        System.arraycopy(array, place + removed, next, place + added, array.length - place - removed);
        if (element != null) {
            next[place] = element;
        }
        return next;
    }

    private static List<Label> labelsOf(@Nullable RunRecord run) {
        List<Label> found = new ArrayList<>();
        if (run != null) {
            found.add(new Label(Field.IDENTITY, run.identity(), run.id()));
            if (!run.origin().booking().key().isEmpty()) {
                found.add(new Label(Field.KEY, run.origin().booking().key(), run.id()));
            }
            if (run.isTwin()) {
                found.add(new Label(Field.TWIN_OF, run.origin().checks().twinOf(), run.id()));
            }
            for (Kind kind : Kind.values()) {
                if (kind.includes.test(run)) {
                    found.add(new Label(Field.KIND, kind.name(), run.id()));
                }
            }
        }
        return found;
    }

    private List<RunRecord> labelled(Field field, String text) {
        List<RunRecord> found = new ArrayList<>();
        for (Label label = labels.ceiling(new Label(field, text, Long.MIN_VALUE));
                label != null && label.field == field && label.text.equals(text);
                label = labels.higher(label)) {
            found.add(numbered(label.run).orElseThrow());
        }
        return found;
    }

    private int countUpTo(long id) {
        int page = pageOf(id);
        int whole = page < 0 ? -page - 1 : page;
        int place = page < 0 ? -1 : placeOf(id, pages[page]);
        return (whole == 0 ? 0 : ends[whole - 1]) + (place < 0 ? -place - 1 : place + 1);
    }

    /** Answers as {@link Arrays#binarySearch} does. */
    private int pageOf(long id) {
        return search(id >> PAGE_BITS, pages.length, this::keyAt);
    }

    private static int placeOf(long id, RunRecord[] page) {
        return search(id, page.length, place -> page[place].id());
    }

    private static int search(long key, int count, IntToLongFunction keyAt) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (keyAt.applyAsLong(middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < count && keyAt.applyAsLong(low) == key ? low : -low - 1;
    }

    private long keyAt(int page) {
        return page < pages.length ? pages[page][0].id() >> PAGE_BITS : Long.MAX_VALUE;
    }

    private static long idAt(int place, RunRecord[] page) {
        return place < page.length ? page[place].id() : Long.MAX_VALUE;
    }
}
