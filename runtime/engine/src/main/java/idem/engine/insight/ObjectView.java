package idem.engine.insight;

import java.util.Comparator;

/**
 * One object at one moment.
 *
 * @param type its class, without the package
 * @param cause what it waits for, or what halted it; otherwise empty
 * @param location the innermost line of the request that it is in, or empty between requests
 * @param cores the share of one core that it has had lately
 * @param queued how many requests it has been sent and has not begun
 */
public record ObjectView(
        String name,
        String type,
        ObjectActivity doing,
        String cause,
        String location,
        double cores,
        long served,
        long queued) {
    static final Comparator<ObjectView> BUSIEST_FIRST = Comparator.comparingDouble(ObjectView::cores)
            .thenComparingLong(ObjectView::served)
            .reversed()
            .thenComparing(ObjectView::name);

    static final Comparator<ObjectView> DEEPEST_FIRST =
            Comparator.comparingLong(ObjectView::queued).reversed().thenComparing(ObjectView::name);

    /** Says what it is doing, in words that follow its name. */
    public String describe() {
        String where = location.isEmpty() ? "" : " at " + location;
        return switch (doing) {
            case READY -> "runs" + where;
            case AWAITING_FUTURE, AWAITING_SENDER, AWAITING_CREDIT -> "waits" + where + " for " + cause;
            case IDLE -> "is idle";
            case HALTED -> "halted" + where + " with " + cause;
        };
    }
}
