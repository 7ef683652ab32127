package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link PriorityQueue}. To remove from the middle, the JDK follows the element that fills the gap by its identity,
 * which an equal box may or may not share. This follows it by its place, and searches as a program's {@code ==} would.
 */
public class StableQueue<E> extends PriorityQueue<E> {
    private static final long serialVersionUID = 1;
    private static final long HEAP = Layout.of(PriorityQueue.class).offsetOf("queue");
    private static final long SIZE = Layout.of(PriorityQueue.class).offsetOf("size");
    private static final long CHANGES = Layout.of(PriorityQueue.class).offsetOf("modCount");

    private final class Cursor implements Iterator<E> {
        /** Elements that a removal has moved behind the cursor. They come last. */
        private final Queue<E> missed = new ArrayDeque<>(0);

        private int next;
        private int expectedChanges = changes();
        private @Nullable E last;
        private boolean lastWasMissed;

        @Override
        public boolean hasNext() {
            return next < StableQueue.super.size() || !missed.isEmpty();
        }

        @Override
        public E next() {
            requireUnchanged();
            lastWasMissed = next >= StableQueue.super.size();
            last = lastWasMissed ? missed.remove() : Objects.requireNonNull(heap()[next++]);
            return last;
        }

        @Override
        public void remove() {
            requireUnchanged();
            E unwanted = last;
            if (unwanted == null) {
                throw new IllegalStateException();
            }
            last = null;
            if (lastWasMissed) {
                removeFirst(element -> Identities.same(element, unwanted));
            } else {
                E risen = removeAt(next - 1);
                if (risen == null) {
                    next--;
                } else {
                    missed.add(risen);
                }
            }
            expectedChanges = changes();
        }

        private void requireUnchanged() {
            if (changes() != expectedChanges) {
                throw new ConcurrentModificationException();
            }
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

    @Override
    public boolean remove(@Nullable Object unwanted) {
        return unwanted != null && removeFirst(unwanted::equals);
    }

    private boolean removeFirst(Predicate<@Nullable E> isUnwanted) {
        for (int at = 0; at < super.size(); at++) {
            if (isUnwanted.test(heap()[at])) {
                var _ = removeAt(at);
                return true;
            }
        }
        return false;
    }

    /** Fills the gap with the last element, and returns that if it has risen above the gap. */
    private @Nullable E removeAt(int gap) {
        @Nullable E[] heap = heap();
        int size = super.size() - 1;
        E filler = heap[size];
        heap[size] = null;
        RawFields.putInt(this, SIZE, size);
        RawFields.putInt(this, CHANGES, changes() + 1);
        if (gap == size) {
            return null;
        }
        int place = sink(heap, size, gap, filler);
        if (place == gap) {
            place = rise(heap, gap, filler);
        }
        heap[place] = filler;
        return place < gap ? filler : null;
    }

    /** Moves the gap down to where the filler belongs, and returns that place. */
    private int sink(@Nullable E[] heap, int size, int gap, @Nullable E filler) {
        int place = gap;
        while (place < size / 2) {
            int child = 2 * place + 1;
            if (child + 1 < size && compare(heap[child], heap[child + 1]) > 0) {
                child++;
            }
            if (compare(filler, heap[child]) <= 0) {
                break;
            }
            heap[place] = heap[child];
            place = child;
        }
        return place;
    }

    private int rise(@Nullable E[] heap, int gap, @Nullable E filler) {
        int place = gap;
        while (place > 0 && compare(filler, heap[(place - 1) / 2]) < 0) {
            heap[place] = heap[(place - 1) / 2];
            place = (place - 1) / 2;
        }
        return place;
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // As in the JDK, an element that can't be compared throws.
    private int compare(@Nullable E left, @Nullable E right) {
        Comparator<? super E> order = super.comparator();
        return order != null ? order.compare(left, right) : ((Comparable<? super E>) left).compareTo(right);
    }

    @SuppressWarnings("unchecked")
    private @Nullable E[] heap() {
        return (E[]) Objects.requireNonNull(RawFields.getReference(this, HEAP));
    }

    private int changes() {
        return RawFields.getInt(this, CHANGES);
    }
}
