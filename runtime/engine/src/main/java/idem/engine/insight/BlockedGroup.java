package idem.engine.insight;

import java.util.Comparator;

/**
 * The objects of one class that have stopped at one line for one kind of reason. There are no more such groups than the
 * program has places to stop at.
 *
 * @param example the one with the deepest queue
 */
public record BlockedGroup(long objects, long queued, ObjectView example) {
    static final Comparator<BlockedGroup> WORST_FIRST = Comparator.comparing(
                    (BlockedGroup blockedGroup) -> blockedGroup.example.doing() == ObjectActivity.HALTED)
            .thenComparingLong(BlockedGroup::objects)
            .reversed()
            .thenComparing(BlockedGroup::example, ObjectView.DEEPEST_FIRST);

    record Place(String type, ObjectActivity doing, String location) {}

    Place place() {
        return new Place(example.type(), example.doing(), example.location());
    }

    BlockedGroup plus(BlockedGroup other) {
        boolean deeper = ObjectView.DEEPEST_FIRST.compare(example, other.example) <= 0;
        return new BlockedGroup(objects + other.objects, queued + other.queued, deeper ? example : other.example);
    }
}
