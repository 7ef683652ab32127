package idem.cluster.protocol;

/**
 * How the scheduler treats a run just now.
 *
 * @param isTrial whether it is ahead of its turn, to show whether it is short; or was, when it stopped
 * @param suspensions how often it has made way for other runs, or has been placed again for them
 * @param allotted how many nodes are allotted to it, or 0 if it may use all
 * @param rivals how many other runs may use its nodes
 * @param deniedPercent how much of the time on cores that it has lately wanted has gone to those
 */
public record Scheduling(
        QueueReason reason, boolean isTrial, int suspensions, int allotted, int rivals, int deniedPercent) {
    public static final Scheduling NONE = new Scheduling(QueueReason.NONE, false, 0, 0, 0, 0);
}
