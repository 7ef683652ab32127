package idem.cluster.protocol;

/**
 * What a seat's disk holds.
 *
 * @param current whether it has been running, or has caught up, since it last promised anything
 */
public record SeatReport(long term, LogPosition log, Seating seating, boolean current) {}
