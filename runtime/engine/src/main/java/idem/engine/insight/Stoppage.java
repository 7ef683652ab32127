package idem.engine.insight;

import java.util.Comparator;

/**
 * The objects of one class that have stopped at one line for one kind of reason. There are no more such groups than the
 * program has places to stop at.
 *
 * @param example the one with the deepest queue
 */
public record Stoppage(long objects, long queued, ObjectView example) {
    static final Comparator<Stoppage> WORST_FIRST = Comparator.comparing(
                    (Stoppage stoppage) -> stoppage.example.doing() == Doing.HALTED)
            .thenComparingLong(Stoppage::objects)
            .reversed()
            .thenComparing(Stoppage::example, ObjectView.DEEPEST_FIRST);

    record Place(String type, Doing doing, String location) {}

    Place place() {
        return new Place(example.type(), example.doing(), example.location());
    }

    Stoppage plus(Stoppage other) {
        boolean deeper = ObjectView.DEEPEST_FIRST.compare(example, other.example) <= 0;
        return new Stoppage(objects + other.objects, queued + other.queued, deeper ? example : other.example);
    }
}
