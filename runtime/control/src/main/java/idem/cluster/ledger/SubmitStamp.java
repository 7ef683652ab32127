package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * What a client had heard of the cluster before it first sent a submission. Every later try carries the same.
 *
 * @param leadersNonce that of the leader. Any other that gets the submission may not be the first.
 * @param lastRun the highest number that a run had had
 * @param deletedRuns how many had been deleted
 */
public record SubmitStamp(
        @Tag(1) long leadersNonce,
        @Tag(2) long lastRun,
        @Tag(3) long deletedRuns) {}
