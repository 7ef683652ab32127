/**
 * The rules that the control group needs and Raft lacks. Raft itself is behind {@link idem.cluster.consensus.Replica}.
 *
 * <p>Raft assumes that a voter's disk never forgets. Here it may come back old, torn or empty, and its owner can't tell.
 * So a voter's identity is a <em>replica</em>, which a restart closes. While the group has a leader, the leader replaces a
 * closed replica with a new one. Only when it has none does a closed replica reopen, behind a {@code Fence} that a {@code
 * SurveyReplies} of the other replicas has set. {@code docs/internals/control-group.md} has the rules.
 */
package idem.cluster.consensus;
