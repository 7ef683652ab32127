package idem.engine.insight;

/** How many cores have been busy lately, on average, in each {@link Occupation.Stage}. */
public record Effort(double objects, double messages, double checkpoints) {
    public static final Effort NONE = new Effort(0, 0, 0);

    public Effort plus(Effort other) {
        return new Effort(objects + other.objects, messages + other.messages, checkpoints + other.checkpoints);
    }

    public double total() {
        return objects + messages + checkpoints;
    }
}
