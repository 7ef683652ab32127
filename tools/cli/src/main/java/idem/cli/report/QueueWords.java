package idem.cli.report;

import idem.cluster.ledger.LedgerLimit;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.RunStatus;

/** Says what the scheduler has a run wait for. */
final class QueueWords {
    private QueueWords() {}

    /** Is empty for a run that is not queued. */
    static String whyQueued(RunStatus run) {
        QueueReason reason = run.scheduling().reason();
        long figure = reason.figure();
        return switch (reason.kind()) {
            case NONE -> "";
            case BEHIND -> "it waits behind run " + figure;
            case CORES -> "it waits for cores, which are busy with " + otherRuns(figure);
            case MEMORY -> "it waits for memory, since it is expected to bring the heaps to " + figure + "%";
            case CLEARING -> "it was stopped for lack of memory, and waits for the heaps to clear";
            case MEASURING -> "it waits until the nodes have shown how much room the running runs leave";
            case RECOVERY -> "it waits until the running runs have recovered from the loss of a node";
            case LIMIT -> "it waits for one of " + otherRuns(figure) + " to end, since no more may run at once";
            case KEPT_RUNS ->
                "it waits since the cluster's runs take two fifths of the leader's heap; " + LedgerLimit.ADVICE;
            case PROBATION ->
                figure == run.id()
                        ? "it was stopped for lack of memory, and waits for the others to leave, to be tried alone"
                        : "it waits while run " + figure + ", which was stopped for lack of memory, is tried alone";
        };
    }

    static String otherRuns(long count) {
        return count + (count == 1 ? " other run" : " other runs");
    }
}
