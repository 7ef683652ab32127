package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a {@link PagedGraph} the objects that its root no longer leads to. The twins must be up to date.
 *
 * <p>It goes breadth first, and through a wide level in the order of the numbers, which is that of the twins in memory.
 * Threads only read the marks, and one sets them between levels.
 */
final class MarkAndSweep {
    private static final int MARKERS_PER_THREAD = 4;

    /** Sorting a level takes a pass over all the numbers, which pays if it has one in so many. */
    private static final int NUMBERS_PER_SORTED = 256;

    private final ObjectTable table;
    private final Paging paging;
    private final List<Page> pages;
    private final Map<Integer, List<SlicePage>> slicesByArray = new HashMap<>();
    private final List<Marker> markers;
    private final BitSet marked = new BitSet();
    private final IntList level = new IntList();

    /** Looks through one part of each level. */
    private final class Marker {
        final IntList unmarked = new IntList();
        private final Prefetcher referents = new Prefetcher(this::note);
        private final int part;

        Marker(int part) {
            this.part = part;
        }

        void search() {
            int share = Math.ceilDiv(level.size(), markers.size());
            for (int i = part * share; i < Math.min(level.size(), (part + 1) * share); i++) {
                int number = level.get(i);
                Page page = table.pageOf(number);
                int slot = Page.slotOf(number);
                page.forEachReferent(slot, referents);
                if (page instanceof ArrayPage && page.cellsOf(page.get(slot)) == ArrayPage.SLICE) {
                    slicesByArray.getOrDefault(number, List.of()).forEach(slice -> unmarked.add(slice.numberOf(0)));
                }
            }
            referents.flush();
        }

        void note(@Nullable Object referent) {
            if (referent != null && !References.isBox(referent)) {
                int number = table.numberOfMember(referent);
                if (!marked.get(number)) {
                    unmarked.add(number);
                }
            }
        }
    }

    MarkAndSweep(ObjectTable table, Paging paging) {
        this.table = table;
        this.paging = paging;
        pages = table.pages();
        markers = IntStream.range(0, MARKERS_PER_THREAD * paging.threads())
                .mapToObj(Marker::new)
                .toList();
        for (Page page : pages) {
            if (page instanceof SlicePage slice) {
                slicesByArray
                        .computeIfAbsent(slice.arrayNumber, _ -> new ArrayList<>())
                        .add(slice);
            }
        }
    }

    void collect(Object root, long cells) {
        markers.getFirst().note(root);
        for (List<Marker> busy = markers; markNextLevel(busy); ) {
            busy = markers.subList(0, Math.min(level.size(), markers.size()));
            Page sample = table.pageOf(level.get(level.size() / 2));
            paging.forEach(busy, level.size() * (1 + sample.cells() / sample.population()), Marker::search);
        }
        pages.stream().filter(GuestPage.class::isInstance).forEach(this::markAliases);
        paging.forEach(pages, cells, this::sweep);
        table.prune();
    }

    /** Says whether there is one. */
    private boolean markNextLevel(List<Marker> finders) {
        level.clear();
        for (Marker marker : finders) {
            for (int i = 0; i < marker.unmarked.size(); i++) {
                int number = marker.unmarked.get(i);
                if (!marked.get(number)) {
                    marked.set(number);
                    level.add(number);
                }
            }
            marker.unmarked.clear();
        }
        if (level.size() > marked.length() / NUMBERS_PER_SORTED) {
            sortLevel();
        }
        return level.size() > 0;
    }

    private void sortLevel() {
        var numbers = new BitSet(marked.length());
        for (int i = 0; i < level.size(); i++) {
            numbers.set(level.get(i));
        }
        level.clear();
        numbers.stream().forEach(level::add);
    }

    /** Blocks may know a guest by any of its numbers. */
    private void markAliases(Page guests) {
        for (int slot = 0; slot < guests.objects.length; slot++) {
            if (guests.objects[slot] != null && marked.get(table.numberOfMember(guests.get(slot)))) {
                marked.set(guests.numberOf(slot));
            }
        }
    }

    private void sweep(Page page) {
        for (int slot = 0; slot < page.objects.length; slot++) {
            if (page.objects[slot] != null && !marked.get(page.numberOf(slot))) {
                page.remove(slot);
            }
        }
    }
}
