package idem.engine.snapshot;

import static java.util.Objects.requireNonNull;

import idem.verifier.heap.HashTables;
import idem.verifier.heap.StaticObjects;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A large graph, as it was at its last image. Its objects keep their numbers, in {@link Page}s, so an image need not walk
 * it. Each page compares its objects with their twins, which finds what has changed and leads to what is new, and adds a
 * block for that. The image names all the blocks, and stores those that its chain lacks.
 *
 * <p>That can't tell what the graph has dropped. Such objects stay, in memory and in images, until the next {@link
 * MarkAndSweep}.
 *
 * <pre>
 * graph = count | count x (index, page) | cells at the last collection | images since | root:reference
 * page  = 0 guests:graph
 *       | 1 class:symbol fingerprint count blocks
 *       | 2 class:symbol fingerprint from array's number count blocks
 * </pre>
 */
final class PagedGraph {
    private static final int GUESTS = 0;
    private static final int OBJECTS = 1;
    private static final int SLICE = 2;

    private static final int MOST_IMAGES_BETWEEN_COLLECTIONS = 16;

    /** A header and a slot; and a field, its twin and perhaps a box. */
    private static final int HEAP_BYTES_PER_OBJECT = 24;

    private static final int HEAP_BYTES_PER_CELL = 16;

    private final StaticObjects statics;
    private final Paging paging;
    private final ObjectTable table = new ObjectTable();
    private long cellsAtCollection;
    /** It is not stored, so a restored graph may be collected once too often. */
    private long guestBytesAtCollection;

    private int imagesSinceCollection;

    PagedGraph(StaticObjects statics, Paging paging) {
        this.paging = paging;
        this.statics = statics;
    }

    static Page pageFor(ObjectTable table, int index, Shape shape) {
        return switch (shape.kind) {
            case FIELDS -> new FieldPage(table, index, shape);
            case REFERENCE_ARRAY -> new ArrayPage(table, index, shape, 0);
            case PRIMITIVE_ARRAY -> new PrimitiveArrayPage(table, index, shape);
            case STRING -> new StringPage(table, index, shape);
            default -> throw ImageException.misread("no page holds a " + shape.type.getName());
        };
    }

    void write(Object root, Externals externals, ImageWriter image, StreamWriter out) {
        update(root, externals);
        List<Page> pages = table.pages();
        out.writeCount(pages.size());
        for (Page page : pages) {
            out.writeCount(page.index);
            if (page instanceof GuestPage) {
                out.writeCount(GUESTS);
                image.writeGraph(page.objects, externals);
            } else {
                writePage(page, image, out);
            }
        }
        out.writeCount(cellsAtCollection);
        out.writeCount(imagesSinceCollection);
        new References(table).write(root, out);
    }

    /** Reads into a graph that is still empty, and returns its root. */
    Object read(Externals externals, ImageReader image, StreamReader in) {
        long bytes = 0;
        for (int left = in.readLength(); left > 0; left--) {
            int index = in.readLength();
            int kind = in.readLength();
            if (kind == GUESTS) {
                var guests = new GuestPage(table, index);
                table.add(guests);
                guests.fill((Object[]) requireNonNull(image.readGraph(externals)));
            } else {
                bytes += readPage(index, kind, image, in);
            }
        }
        List<Page> pages = table.pages();
        paging.forEach(pages, bytes, Page::readObjects);
        paging.forEach(pages, bytes, Page::readCells);
        cellsAtCollection = in.readCount();
        imagesSinceCollection = in.readLength();
        Object root = requireNonNull(new References(table).read(in));
        List<Object> hashTables =
                objectsIn(pages.stream().filter(page -> page.shape.isHashTable).toList());
        return hashTables.isEmpty() ? root : HashTables.repair(hashTables, objectsIn(copied(pages)), root);
    }

    private void update(Object root, Externals externals) {
        boolean first = cellsAtCollection == 0;
        var frontier = new Frontier();
        frontier.add(root);
        paging.forEach(table.pages(), cells(), page -> page.compare(frontier));
        var admission = new Admission(table, statics, externals, paging);
        admission.admitAll(frontier);
        long cells = cells();
        // A collection does not look into guests, so it is due once they have grown by as much as it does look through.
        long newGuestCells = Math.max(0, guestBytes(externals) - guestBytesAtCollection) / Long.BYTES;
        // A graph that takes on futures or children probably drops others, and the engine is waiting to forget those.
        boolean due = ++imagesSinceCollection >= MOST_IMAGES_BETWEEN_COLLECTIONS
                || cells + newGuestCells >= 2 * cellsAtCollection
                || admission.admittedAnExternal();
        if (due) {
            if (!first) {
                new MarkAndSweep(table, paging).collect(root, cells);
            }
            cellsAtCollection = cells();
            guestBytesAtCollection = guestBytes(externals);
            imagesSinceCollection = 0;
        }
        paging.forEach(table.pages(), cells, Page::record);
    }

    private static void writePage(Page page, ImageWriter image, StreamWriter out) {
        out.writeCount(page instanceof SlicePage ? SLICE : OBJECTS);
        image.writeSymbol(ClassNames.nameOf(page.shape.type));
        out.writeNumber(page.shape.fingerprint);
        if (page instanceof SlicePage slice) {
            out.writeCount(slice.from);
            out.writeCount(slice.arrayNumber);
        }
        out.writeCount(page.blocks.size());
        page.blocks.forEach(out::writeBlock);
        out.expectHeap((long) HEAP_BYTES_PER_OBJECT * page.population() + HEAP_BYTES_PER_CELL * page.cells());
    }

    /** Returns the size of its blocks. */
    private long readPage(int index, int kind, ImageReader image, StreamReader in) {
        Shape shape = Shape.named(image.readSymbol(), in.readNumber(), statics.loader());
        Page page = kind == SLICE
                ? new SlicePage(table, index, shape, in.readLength(), in.readLength())
                : pageFor(table, index, shape);
        table.add(page);
        long bytes = 0;
        for (int left = in.readLength(); left > 0; left--) {
            page.blocks.add(image.readSealed());
            bytes += page.blocks.getLast().bytes().length;
        }
        return bytes;
    }

    /** Counts each object as a cell too. */
    private long cells() {
        return table.pages().stream()
                .mapToLong(page -> page.cells() + page.population())
                .sum();
    }

    private long guestBytes(Externals externals) {
        return table.pages().stream()
                .mapToLong(page -> page instanceof GuestPage guests ? guests.heldBytes(externals) : 0)
                .sum();
    }

    private static List<Page> copied(List<Page> pages) {
        return pages.stream()
                .filter(page -> !(page instanceof GuestPage || page instanceof SlicePage))
                .toList();
    }

    private static List<Object> objectsIn(List<Page> pages) {
        return pages.stream()
                .flatMap(page -> Arrays.stream(page.objects))
                .filter(Objects::nonNull)
                .toList();
    }
}
