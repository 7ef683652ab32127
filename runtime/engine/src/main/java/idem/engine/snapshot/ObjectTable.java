package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one graph, and the way from an object to its number and back. A number is a page's index followed by a slot,
 * and lasts as long as its object is in the graph. While other threads are adding objects, a thread may fail to find
 * those, but never finds a wrong one.
 */
final class ObjectTable {
    /** No object has this number, as no page has the index 0. */
    static final int NONE = 0;

    private static final int MOST_PAGES = Integer.MAX_VALUE >> Page.SLOT_BITS;

    private static final int FILTER_WORDS = 1024;

    private volatile @Nullable Page[] pages = {};

    private int firstFree = 1;

    /** A hash is a number with these bits flipped. Otherwise, objects of different graphs would collide in identity maps. */
    private final int salt = System.identityHashCode(this) | 1 << (Integer.SIZE - 2);

    /** The few objects whose identity hash does not hold their number, since they had one before they came. */
    private final IdentityHashMap<Object, Integer> hashedBefore = new IdentityHashMap<>();

    /** A bit for the low end of each of their hashes, which spares most other objects the search. */
    private final long[] filter = new long[FILTER_WORDS];

    List<Page> pages() {
        List<Page> all = new ArrayList<>();
        for (Page page : pages) {
            if (page != null) {
                all.add(page);
            }
        }
        return all;
    }

    Page pageOf(int number) {
        return Objects.requireNonNull(pages[number >>> Page.SLOT_BITS]);
    }

    /** Makes a page for the first free index. */
    synchronized <P extends Page> P open(IntFunction<P> maker) {
        while (firstFree < pages.length && pages[firstFree] != null) {
            firstFree++;
        }
        P page = maker.apply(firstFree);
        add(page);
        return page;
    }

    void add(Page page) {
        if (page.index > MOST_PAGES) {
            throw new ImageException("an object's state is too large for a checkpoint; spread it over more objects");
        }
        @Nullable Page[] more = Arrays.copyOf(pages, Math.max(pages.length, page.index + 1));
        more[page.index] = page;
        pages = more;
    }

    @Nullable
    Object get(int number) {
        int index = number >>> Page.SLOT_BITS;
        @Nullable Page[] all = pages;
        Page page = index < all.length ? all[index] : null;
        return page == null ? null : page.find(Page.slotOf(number));
    }

    @SuppressWarnings("ReferenceEquality") // Identity is the point.
    int numberOf(Object object) {
        int hash = IdentityHashes.peek(object);
        if (hash == IdentityHashes.NONE) {
            return NONE;
        }
        return get(hash ^ salt) == object ? hash ^ salt : hashedBefore.getOrDefault(object, NONE);
    }

    /** Does the same for an object that is known to be here, without a look at its page. */
    int numberOfMember(Object object) {
        int hash = IdentityHashes.peek(object);
        if (hash == IdentityHashes.NONE) {
            throw new IllegalStateException("a " + object.getClass().getName() + " has no number in its graph");
        }
        return (filter[wordOf(hash)] & 1L << hash) == 0 ? hash ^ salt : hashedBefore.getOrDefault(object, hash ^ salt);
    }

    /** Puts a number into an object's identity hash, unless that is set already, and says whether it did. */
    boolean stamp(Object object, int number) {
        return number != salt && IdentityHashes.offer(object, number ^ salt);
    }

    /** Lets {@link #numberOf} find an object. Several threads may do this at once, while none asks. */
    void register(Object object, int number) {
        if (!stamp(object, number)) {
            synchronized (hashedBefore) {
                hashedBefore.put(object, number);
                int hash = System.identityHashCode(object);
                filter[wordOf(hash)] |= 1L << hash;
            }
        }
    }

    /** Forgets the objects that have left their pages. */
    void prune() {
        hashedBefore.values().removeIf(number -> get(number) == null);
        dropEmptyPages();
    }

    void dropEmptyPages() {
        for (Page page : pages()) {
            if (page.population() == 0) {
                pages[page.index] = null;
                firstFree = Math.min(firstFree, page.index);
            }
        }
    }

    private static int wordOf(int hash) {
        return hash / Long.SIZE % FILTER_WORDS;
    }
}
