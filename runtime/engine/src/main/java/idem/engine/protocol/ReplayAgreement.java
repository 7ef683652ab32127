package idem.engine.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * How far some shards have seen replays agree with what they had from earlier incarnations.
 *
 * @param epoch that of the latest change of owners, if there has been one and they have nothing left to compare; otherwise 0
 * @param saved for those of them that have saved results
 */
public record ReplayAgreement(int epoch, List<SavedCount> saved) {
    public static final ReplayAgreement NONE = new ReplayAgreement(0, List.of());

    /** How many of the results that a shard has published it knows to be saved. */
    public record SavedCount(int shard, long results) {}

    public static ReplayAgreement of(int epoch, int shard, long savedResults) {
        return new ReplayAgreement(epoch, savedResults == 0 ? List.of() : List.of(new SavedCount(shard, savedResults)));
    }

    public ReplayAgreement plus(ReplayAgreement other) {
        return new ReplayAgreement(
                Math.min(epoch, other.epoch),
                Stream.concat(saved.stream(), other.saved.stream()).toList());
    }
}
