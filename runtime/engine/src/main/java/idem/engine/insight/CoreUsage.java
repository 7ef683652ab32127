package idem.engine.insight;

/** How many cores have been busy lately, on average, in each {@link CoreActivity.Stage}. */
public record CoreUsage(double objects, double messages, double checkpoints) {
    public static final CoreUsage NONE = new CoreUsage(0, 0, 0);

    public CoreUsage plus(CoreUsage other) {
        return new CoreUsage(objects + other.objects, messages + other.messages, checkpoints + other.checkpoints);
    }

    public double total() {
        return objects + messages + checkpoints;
    }
}
