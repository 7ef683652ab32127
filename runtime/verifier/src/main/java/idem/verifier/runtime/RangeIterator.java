package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The JDK's iterator over a range of a tree keeps the first key beyond the range as its fence, and stops when it meets that
 * very object. A restore makes two objects of one box, and the cache of boxes makes one of two. So this one stops at the
 * first key that a program's {@code ==} would take for the fence.
 */
final class RangeIterator<E> implements Iterator<E> {
    private static final Class<?> OF_A_RANGE =
            new TreeMap<>().descendingMap().entrySet().iterator().getClass().getSuperclass();
    private static final Layout ITERATOR = Layout.of(OF_A_RANGE);
    private static final long FENCE = ITERATOR.offsetOf("fenceKey");
    private static final long NEXT = ITERATOR.offsetOf("next");

    private final Iterator<E> inner;

    /** Takes an iterator over the keys or entries of one of the JDK's ranges. */
    RangeIterator(Iterator<E> inner) {
        this.inner = inner;
    }

    @Override
    public boolean hasNext() {
        matchFence();
        return inner.hasNext();
    }

    @Override
    public E next() {
        matchFence();
        return inner.next();
    }

    @Override
    public void remove() {
        inner.remove();
    }

    private void matchFence() {
        // A client may have put any iterator in an image.
        if (RawFields.getReference(OF_A_RANGE.cast(Objects.requireNonNull(inner)), NEXT) instanceof Map.Entry<?, ?> next
                && Identities.same(next.getKey(), RawFields.getReference(inner, FENCE))) {
            RawFields.putReference(inner, FENCE, next.getKey());
        }
    }
}
