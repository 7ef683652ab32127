package idem.api.data;

import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import idem.api.spi.Copies;
import idem.api.spi.Fingerprints;
import idem.api.spi.Parts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Fails a computation that has changed its copy of something shared. In plain Java, all who hold a value would see such a change, and
 * here only the rest of one task would. It takes a fingerprint of each shared {@linkplain Parts part} before any function sees that.
 */
final class Watch {
    /** One of the program's functions, with what a message calls it. */
    record Function(String name, Object code) {}

    private enum Holder {
        CAPTURES,
        ELEMENTS,
        MATCHES
    }

    private record Watched(Object part, long fingerprint, Holder holder) {}

    /** Captures that are no larger are also looked at in the course of a task. */
    private static final long SMALL_BYTES = 4 << 10;

    /** Whatever is watched stays in the heap until the task ends, so no more of what a task has made is added beyond this. */
    private static final long MOST_COMMON_BYTES = 16 << 20;

    private final List<Function> functions;
    private final List<Watched> watched = new ArrayList<>();
    private final List<Watched> sent = new ArrayList<>();
    private final List<Object> parts = new ArrayList<>();

    private boolean hasOtherPieces;
    private long commonBytes;

    private Watch(List<Function> functions) {
        this.functions = functions;
    }

    static Watch ofCaptures(List<Function> functions) {
        return ofCaptures(functions, fingerprintsOf(functions));
    }

    /** Takes the fingerprints of another copy of the functions, which spares half the work. */
    static Watch ofCaptures(List<Function> functions, long[] fingerprints) {
        var watch = new Watch(functions);
        watch.parts.addAll(partsOf(functions));
        for (int at = 0; at < fingerprints.length; at++) {
            watch.watched.add(new Watched(watch.parts.get(at), fingerprints[at], Holder.CAPTURES));
        }
        return watch;
    }

    static long[] fingerprintsOf(List<Function> functions) {
        List<Object> parts = partsOf(functions);
        long[] fingerprints = new long[parts.size()];
        for (int at = 0; at < fingerprints.length; at++) {
            fingerprints[at] = Fingerprints.of(parts.get(at));
        }
        return fingerprints;
    }

    private static List<Object> partsOf(List<Function> functions) {
        List<Object> codes = new ArrayList<>();
        for (Function function : functions) {
            codes.add(function.code);
        }
        return Parts.outermost(codes);
    }

    /** Adds what was shared when the stage before gave up some rows. */
    void addMarked(Rows rows, boolean keysAreSeen) {
        addShared(Aliases.marked(columnsOf(rows, keysAreSeen), rows.marks()));
    }

    void addShared(List<Object> shared) {
        add(shared, Holder.ELEMENTS);
    }

    /** Adds the right elements of a join that several left ones match. */
    void addMatches(List<Object> matches) {
        add(Parts.outermost(matches), Holder.MATCHES);
    }

    /** Watches a piece of output that has been sent on, in place of the piece before. */
    void replaceSent(Rows rows) {
        checkFirst(sent.size(), sent);
        sent.clear();
        for (Object part : Aliases.marked(columnsOf(rows, false), rows.marks())) {
            sent.add(new Watched(part, Fingerprints.of(part), Holder.ELEMENTS));
        }
    }

    /** Marks what some rows share with each other or with anything watched, for the next stage. */
    Rows mark(Rows rows, boolean keysAreSeen) {
        return rows.withMarks(findShared(columnsOf(rows, keysAreSeen)));
    }

    /** Does the same for a reducer's keys and totals, in which some parts are {@code copies} of shared ones. */
    Rows markTotals(Rows rows, List<Object> copies) {
        List<Object> held = new ArrayList<>(parts);
        held.addAll(copies);
        return rows.withMarks(Aliases.find(columnsOf(rows, true), held));
    }

    /** Hears that the task's output leaves in pieces, of which none can tell what it shares with the others. */
    void noteOtherPieces() {
        hasOtherPieces = true;
    }

    boolean hasOtherPieces() {
        return hasOtherPieces;
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    /** Returns a value's large parts that are watched. */
    List<Object> largeIn(Object value) {
        return parts.isEmpty() ? List.of() : Copies.largeAndWatched(value, parts);
    }

    /** Does what {@link Copies#settle} does, fails if a copy of something shared has been changed, and watches the large parts that have proved common. */
    void settle(List<Object> pairs, List<Object> shared, List<Object> changed, List<?> totals) {
        List<Object> common = Copies.settle(pairs, shared, changed, totals, parts);
        if (!changed.isEmpty()) {
            throw new IllegalStateException(complaintAbout(new Watched(changed.getFirst(), 0, Holder.ELEMENTS)));
        }
        for (int at = 0; at < common.size() && commonBytes < MOST_COMMON_BYTES; at++) {
            commonBytes += Columns.weight(common.get(at));
            addShared(List.of(common.get(at)));
        }
    }

    Object findShared(List<Object> columns) {
        return Aliases.find(columns, parts);
    }

    BitSet numbersOfShared(Object value) {
        return Aliases.numbersOfShared(value, parts);
    }

    /**
     * Returns a sink that also checks the captures after the 1st, 2nd, 3rd, 5th and 8th element, and so on. That finds a flag that one
     * function sets for another, and that happens to be as it was at the end of each task.
     */
    Sink before(Sink next) {
        int captures = watched.size();
        if (captures == 0 || !Parts.areFew(parts) || Columns.weight(parts) > SMALL_BYTES) {
            return next;
        }
        return new Sink() {
            private long count;
            private long lastChecked = 1;
            private long nextChecked = 1;

            @Override
            public void accept(Object element) {
                next.accept(element);
                if (++count == nextChecked) {
                    nextChecked += lastChecked;
                    lastChecked = count;
                    checkFirst(captures, watched);
                }
            }
        };
    }

    void check() {
        checkFirst(watched.size(), watched);
        checkFirst(sent.size(), sent);
    }

    private static List<Object> columnsOf(Rows rows, boolean withKeys) {
        return List.of(withKeys ? rows.keys() : List.of(), rows.values());
    }

    private void add(List<Object> more, Holder holder) {
        for (Object part : more) {
            parts.add(part);
            watched.add(new Watched(part, Fingerprints.of(part), holder));
        }
    }

    private void checkFirst(int count, List<Watched> some) {
        for (int at = 0; at < count; at++) {
            Watched each = some.get(at);
            if (Fingerprints.of(each.part) != each.fingerprint) {
                throw new IllegalStateException(complaintAbout(each));
            }
        }
    }

    private String complaintAbout(Watched changed) {
        String what = "a shared " + changed.part.getClass().getSimpleName() + " was changed, or something in it: ";
        return what
                + switch (changed.holder) {
                    case CAPTURES ->
                        holderOf(changed.part)
                                + " captures it, or a Deferred with it, and works on a copy that no other task"
                                + " sees; change a copy of your own, and count or collect with distinct, reduceByKey or an action";
                    case ELEMENTS ->
                        "an element held it together with another element or a function's captures, before each got its own"
                                + " copy, or its list is on both sides of a join, or a task's flatMap made too many to tell;"
                                + " change a copy";
                    case MATCHES ->
                        "it is in a right element of a join, of which each task has its own copy; change a copy, or use"
                                + " coGroup to go through all of a key's elements in one call";
                };
    }

    private String holderOf(Object part) {
        for (Function function : functions) {
            if (Parts.overlap(part, function.code)) {
                return function.name;
            }
        }
        return "a function";
    }
}
