package idem.engine.shard;

import idem.engine.channels.CatchUp;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Has a shard compare what it has had from a lost incarnation with what the next one sends, and says how far they agree. */
final class ReplayCheck {
    private final ShardParts parts;
    private volatile ReplayAgreement agreement = ReplayAgreement.NONE;
    private List<Owner> owners;
    private int ownersEpoch;

    /** How many values the shard had seen when it last had reason to doubt them. */
    private long doubtedValues;

    private volatile int settledEpoch;

    ReplayCheck(ShardParts parts, List<Owner> owners) {
        this.parts = parts;
        this.owners = owners;
        ownersEpoch = Owner.latestIncarnation(owners);
    }

    List<Owner> owners() {
        return owners;
    }

    boolean hasAnyRestarted() {
        return ownersEpoch != ExecutionState.FIRST_INCARNATION;
    }

    /** Doubts what came from the shards that have new owners, unless they were only handed over. */
    void follow(List<Owner> next, int agreedEpoch) {
        if (!next.equals(owners)) {
            List<Owner> before = owners;
            owners = next;
            ownersEpoch = Owner.latestIncarnation(owners);
            if (Owner.latestReplay(owners) > Owner.latestReplay(before)) {
                IntPredicate isNew =
                        shard -> owners.get(shard).since() != before.get(shard).since();
                // A shard that is lost now may have passed on a value whose home was lost earlier, before comparing it.
                doubt(
                        isNew,
                        isNew.or(home ->
                                hasEverRestarted(home) && owners.get(home).since() > agreedEpoch));
            }
        }
    }

    /** Hears that the shard has started from an image, which does not say how far it had compared what others replay. */
    void restored() {
        doubt(this::hasEverRestarted, this::hasEverRestarted);
    }

    /** Signs for the sightings that witnesses have sent, once the replay has agreed with them. */
    void signIfCompared() {
        CatchUp catchUp = parts.channelTable.catchUp();
        if (catchUp.owesReceipts() && hasComparedSightings()) {
            catchUp.sign();
        }
    }

    /** Says whether other shards wait for its replay to send words, or to sign for their sightings. */
    boolean owesWitnesses() {
        return !parts.sends.arrears().isEmpty() || parts.channelTable.catchUp().owesReceipts();
    }

    /** Brings {@link #agreement} up to date. */
    void review() {
        if (!hasAnyRestarted()) {
            return;
        }
        var next = ReplayAgreement.of(hasAgreed() ? ownersEpoch : 0, parts.index, parts.results.savedCount());
        if (!next.equals(agreement)) {
            agreement = next;
        }
        if (next.epoch() > settledEpoch && parts.futures.sightings().everDropped() >= doubtedValues) {
            settledEpoch = next.epoch();
        }
    }

    ReplayAgreement agreement() {
        return agreement;
    }

    int settledEpoch() {
        return settledEpoch;
    }

    ReplayAgreement agreementAsBystander(int epoch) {
        return parts.futures.sightings().areAnyExpected()
                ? ReplayAgreement.NONE
                : ReplayAgreement.of(epoch, parts.index, parts.results.savedCount());
    }

    BitSet sources() {
        BitSet sources = parts.futures.sightings().homes(parts.world.program()::shardOf);
        sources.or(parts.channelTable.senders());
        return sources;
    }

    boolean hasAgreed() {
        return hasComparedSightings() && parts.channelTable.catchUp().isDone();
    }

    private boolean hasComparedSightings() {
        return parts.futures.hasComparedSightings(parts.population::isYetToMake);
    }

    private void doubt(IntPredicate senders, IntPredicate isDoubtedHome) {
        parts.channelTable.doubtArrivals(senders);
        doubtedValues = parts.futures.sightings().everSeen();
        var homes = new BitSet();
        IntStream.range(0, owners.size()).filter(isDoubtedHome).forEach(homes::set);
        var told = new BitSet();
        parts.futures.sightings().tell(homes, parts.world.program()::shardOf, (home, sighting) -> {
            parts.assembler.sighting(home, sighting);
            told.set(home);
        });
        // A commit lets the homes forget their values.
        told.stream().forEach(parts.links::confirmBeforeSeal);
        parts.channelTable.catchUp().awaitReceipts(told, ownersEpoch);
    }

    private boolean hasEverRestarted(int shard) {
        return owners.get(shard).since() != ExecutionState.FIRST_INCARNATION;
    }
}
