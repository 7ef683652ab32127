package idem.engine.insight;

import java.util.Comparator;

/**
 * The living objects of one class.
 *
 * @param waiting how many wait for a future, a sender or credit
 * @param cores how many cores the class has kept busy lately, counting children that have since been collected
 */
public record ClassView(
        String type, long objects, long ready, long waiting, long halted, double cores, long served, long queued) {
    static final Comparator<ClassView> BUSIEST_FIRST = Comparator.comparingDouble(ClassView::cores)
            .thenComparingLong(ClassView::served)
            .reversed()
            .thenComparing(ClassView::type);

    static ClassView of(ObjectView object) {
        return new ClassView(
                object.type(),
                1,
                object.doing() == ObjectActivity.READY ? 1 : 0,
                object.doing().isWaiting() ? 1 : 0,
                object.doing() == ObjectActivity.HALTED ? 1 : 0,
                0,
                object.served(),
                object.queued());
    }

    ClassView plus(ClassView other) {
        return new ClassView(
                type,
                objects + other.objects,
                ready + other.ready,
                waiting + other.waiting,
                halted + other.halted,
                cores + other.cores,
                served + other.served,
                queued + other.queued);
    }
}
