package idem.cluster.protocol;

import java.util.List;

/**
 * All that a node's disk knows of the control group.
 *
 * @param seats those that can be read
 * @param mark was read after them
 * @param committed the mark's position, or a later one that the node has kept apart from its data
 */
public record NodeReport(List<Held> seats, Mark mark, LogPosition committed) {
    /**
     * One of its seats.
     *
     * @param elected whether it leads just now, even if it has yet to commit
     * @param remade whether it was lost, and made again empty
     */
    public record Held(String id, SeatReport report, boolean elected, boolean remade) {}
}
