package idem.engine.protocol;

/**
 * How far some shards have seen replays agree with what they had from earlier incarnations.
 *
 * @param epoch that of the latest change of owners, if there has been one and they have nothing left to compare; otherwise 0
 * @param savedResults how many of the results that they have published they know to be saved
 */
public record ReplayAgreement(int epoch, long savedResults) {
    public static final ReplayAgreement NONE = new ReplayAgreement(0, 0);

    public ReplayAgreement plus(ReplayAgreement other) {
        return new ReplayAgreement(Math.min(epoch, other.epoch), savedResults + other.savedResults);
    }
}
