package idem.cluster.protocol;

/**
 * What a replica's disk holds.
 *
 * @param current whether it has been running, or has caught up, since it last promised anything
 */
public record VoterReport(long term, LogPosition log, VoterConfiguration configuration, boolean current) {}
