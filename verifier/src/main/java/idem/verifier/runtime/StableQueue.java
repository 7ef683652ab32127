package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.SortedSet;

/**
 * Replaces {@link PriorityQueue}. The JDK's iterator sets aside the elements that its removals have moved behind it, and
 * to remove one of those it searches for that very object. Here it searches as a program's {@code ==} would.
 */
public class StableQueue<E> extends PriorityQueue<E> {
    private static final long serialVersionUID = 1;
    private static final long SET_ASIDE =
            Layout.of(new PriorityQueue<>().iterator().getClass()).offsetOf("lastRetElt");

    private final class Cursor implements Iterator<E> {
        private final Iterator<E> inner = StableQueue.super.iterator();

        @Override
        public boolean hasNext() {
            return inner.hasNext();
        }

        @Override
        public E next() {
            return inner.next();
        }

        @Override
        public void remove() {
            Object sought = RawFields.getReference(inner, SET_ASIDE);
            for (Iterator<E> all = StableQueue.super.iterator(); sought != null && all.hasNext(); ) {
                E element = all.next();
                if (Identities.same(element, sought)) {
                    RawFields.putReference(inner, SET_ASIDE, element);
                    break;
                }
            }
            inner.remove();
        }
    }

    public StableQueue() {}

    public StableQueue(int capacity) {
        super(capacity);
    }

    public StableQueue(Comparator<? super E> order) {
        super(order);
    }

    public StableQueue(int capacity, Comparator<? super E> order) {
        super(capacity, order);
    }

    public StableQueue(Collection<? extends E> elements) {
        super(elements);
    }

    public StableQueue(PriorityQueue<? extends E> elements) {
        super(elements);
    }

    public StableQueue(SortedSet<? extends E> elements) {
        super(elements);
    }

    @Override
    public Iterator<E> iterator() {
        return new Cursor();
    }
}
