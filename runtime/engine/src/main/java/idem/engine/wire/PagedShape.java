package idem.engine.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * A list of a record that is {@link Paged}.
 *
 * <pre>
 * the number of pages, then for each: the byte 2, the page
 * </pre>
 *
 * A plain list has the byte 1 before each element, by which the two are told apart.
 */
record PagedShape(Shape plain, Shape page, Paged.Binder<Object, Object> binder) implements Shape {
    private static final int PAGE_FOLLOWS = 2;

    @SuppressWarnings("unchecked") // The annotation's classes go together.
    static PagedShape of(Shape plain, Paged paged) {
        try {
            var binder = (Paged.Binder<Object, Object>)
                    paged.binder().getConstructor().newInstance();
            return new PagedShape(plain, Shapes.of(paged.page()), binder);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("can't make a " + paged.binder(), e);
        }
    }

    @Override
    @SuppressWarnings("unchecked") // The declared type says so.
    public void write(Object value, ByteSink out, int depth) {
        List<Object> pages = binder.pagesOf((List<Object>) value);
        out.putUnsigned(pages.size());
        for (Object each : pages) {
            out.putUnsigned(PAGE_FOLLOWS);
            page.write(each, out, depth);
        }
    }

    @Override
    public Object read(ByteSource in, int depth) {
        int start = in.position();
        List<Object> pages = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            if (in.unsigned() == PAGE_FOLLOWS) {
                pages.add(page.read(in, depth));
            } else if (pages.isEmpty()) {
                return plain.read(in.seek(start), depth);
            } else {
                throw in.malformed("a list has both pages and elements");
            }
        }
        return binder.bind(pages);
    }

    @Override
    public Object absent() {
        return List.of();
    }

    @Override
    public boolean isAbsent(Object value) {
        return plain.isAbsent(value);
    }
}
