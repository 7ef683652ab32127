package idem.cluster.protocol;

import java.util.List;

/**
 * All that a node's disk knows of the control group.
 *
 * @param seats those that can be read
 * @param mark the position in the disk's {@link Mark}, which was read after them
 */
public record NodeReport(List<Held> seats, LogPosition mark) {
    /**
     * One of its seats.
     *
     * @param elected whether it leads just now, even if it has yet to commit
     * @param remade whether it was lost, and made again empty
     */
    public record Held(String id, SeatReport report, boolean elected, boolean remade) {}
}
