package idem.engine.snapshot;

import idem.verifier.heap.StaticObjects;
import idem.verifier.runtime.StableMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives numbers and twins to the objects that have joined a {@link PagedGraph} since its last image. Each thread fills pages
 * of its own, and an object goes to the thread that sets its identity hash. One that has a hash, and can't be seen to have a
 * number, is left until only one thread is at work.
 */
final class Admission {
    /** A walk along a map's entries ends after so many, since what they refer to is best visited while they are cached. */
    private static final int LONGEST_WALK = 1024;

    private final ObjectTable table;
    private final StaticObjects statics;
    private final Externals externals;
    private final Paging paging;

    /** The pages that have room, and that no thread has taken, by class. Those of guests are under null. */
    private final Map<@Nullable Class<?>, ArrayDeque<Page>> roomy = new HashMap<>();

    private volatile boolean anyExternal;

    /** Where one thread puts the objects of one class. */
    private static final class Newcomers {
        final Shape shape;
        final boolean external;

        @Nullable
        Page page;

        Newcomers(Class<?> type, boolean external) {
            this.external = external;
            shape = Shape.of(external ? Object.class : type);
        }

        boolean isGuest(Object object) {
            return external
                    || switch (shape.kind) {
                        case FIELDS, REFERENCE_ARRAY, STRING -> false;
                        case PRIMITIVE_ARRAY -> ArrayBytes.size(object) >= StreamWriter.LARGE_BYTES;
                        default -> true;
                    };
        }
    }

    private final class Admitter extends Frontier.Visitor {
        final List<Object> doubtful = new ArrayList<>();
        private final IdentityHashMap<Class<?>, Newcomers> classes = new IdentityHashMap<>();
        private final Newcomers guests = new Newcomers(Object.class, true);
        private int stepsLeft;

        Admitter(Frontier frontier) {
            super(frontier);
        }

        /** A map's entries are numbered in linked order, in which their links are short and their memory is close. */
        @Override
        void visit(Object object) {
            if (claim(object)) {
                stepsLeft = LONGEST_WALK;
                StableMap.forEachNeighbour(object, neighbour -> stepsLeft-- > 0 && claim(neighbour));
            }
        }

        /** No other thread may be at work. */
        boolean admitAlone(Object object) {
            if (table.numberOf(object) != ObjectTable.NONE) {
                return false;
            }
            Page page = pageFor(object, statics.numberOf(object) >= 0 || externals.isShared(object));
            table.register(object, page.nextNumber());
            add(object, page);
            return true;
        }

        private boolean claim(Object object) {
            if (IdentityHashes.peek(object) == IdentityHashes.NONE) {
                // Static and shared objects all have hashes.
                Page page = pageFor(object, false);
                if (table.stamp(object, page.nextNumber())) {
                    add(object, page);
                    return true;
                }
            }
            // One thread keeps the order, so that its bytes don't depend on what happens to have a hash.
            if (paging.threads() == 1) {
                return admitAlone(object);
            }
            if (table.numberOf(object) == ObjectTable.NONE) {
                doubtful.add(object);
            }
            return false;
        }

        private void add(Object object, Page page) {
            int number = page.nextNumber();
            page.add(object, found);
            if (page instanceof ArrayPage && object instanceof Object[] array) {
                for (long from = ArrayPage.SLICE; from < array.length; from += ArrayPage.SLICE) {
                    int start = (int) from;
                    table.open(index -> new SlicePage(table, index, page.shape, start, number))
                            .add(array, found);
                }
            }
        }

        private Page pageFor(Object object, boolean belongsElsewhere) {
            Newcomers kind = classes.get(object.getClass());
            if (kind == null) {
                kind = new Newcomers(object.getClass(), externals.isExternal(object.getClass()));
                classes.put(object.getClass(), kind);
                if (kind.external) {
                    anyExternal = true;
                }
            }
            Newcomers newcomers = belongsElsewhere || kind.isGuest(object) ? guests : kind;
            Page page = newcomers.page;
            if (page == null || !page.hasRoom()) {
                page = take(newcomers.external ? null : newcomers.shape);
                newcomers.page = page;
            }
            return page;
        }
    }

    Admission(ObjectTable table, StaticObjects statics, Externals externals, Paging paging) {
        this.paging = paging;
        this.table = table;
        this.statics = statics;
        this.externals = externals;
        for (Page page : table.pages()) {
            if (page.hasRoom()) {
                roomy.computeIfAbsent(page instanceof GuestPage ? null : page.shape.type, _ -> new ArrayDeque<>())
                        .add(page);
            }
        }
    }

    /** Admits whatever is new in the frontier, and all that it leads to. */
    void admitAll(Frontier frontier) {
        List<Admitter> admitters = Stream.generate(() -> new Admitter(frontier))
                .limit(paging.threads())
                .toList();
        Admitter first = admitters.getFirst();
        while (!frontier.isEmpty()) {
            frontier.drain(admitters, paging);
            for (Admitter admitter : admitters) {
                admitter.doubtful.forEach(first::admitAlone);
                admitter.doubtful.clear();
            }
            first.found.flush();
        }
        table.dropEmptyPages();
    }

    boolean admittedAnExternal() {
        return anyExternal;
    }

    /** Hands out a page with room for objects of a shape, or for guests. */
    private synchronized Page take(@Nullable Shape shape) {
        ArrayDeque<Page> pages = roomy.get(shape == null ? null : shape.type);
        if (pages != null && !pages.isEmpty()) {
            return pages.remove();
        }
        return table.open(
                index -> shape == null ? new GuestPage(table, index) : PagedGraph.pageFor(table, index, shape));
    }
}
