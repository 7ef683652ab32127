package idem.engine.insight;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the first few of whatever it is offered. */
final class TopK<T> {
    static final int PLACES = 10;

    private final Comparator<T> order;
    private final PriorityQueue<T> lastFirst;

    TopK(Comparator<T> order) {
        this.order = order;
        lastFirst = new PriorityQueue<>(order.reversed());
    }

    void offer(T candidate) {
        if (lastFirst.size() < PLACES) {
            lastFirst.add(candidate);
        } else if (order.compare(candidate, lastFirst.element()) < 0) {
            lastFirst.remove();
            lastFirst.add(candidate);
        }
    }

    List<T> ranking() {
        return lastFirst.stream().sorted(order).toList();
    }
}
