package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a replica may say to its peers. A replica that was made in this process may say anything. One that was found
 * on disk may have forgotten votes and entries, so it is silent until a survey or a {@link CachedHardState} gives it a floor: a term and a log
 * position that are at least as high as anything it could have promised. A fence closes for good when the cached hard state lapses in a pause.
 */
public final class Fence {
    /**
     * Covers all that a replica has promised.
     *
     * @param term the replica takes no part in this term or an earlier one, since it may have voted in them already
     * @param log the replica helps to elect nobody whose log ends before this, itself included
     */
    public record Floor(long term, LogPosition log) {
        Floor max(Floor other) {
            return new Floor(Math.max(term, other.term), LogPosition.max(log, other.log));
        }
    }

    /** Keeps a floor for the replica's next process, when it promises something in a term. It fails once the fence has lapsed. */
    interface Keeper {
        void keep(long term, Floor floor) throws IOException;
    }

    static final Floor NONE = new Floor(-1, LogPosition.EMPTY);

    /** Peers that are surveying too get this long to finish. One that hears of a newer term must sit that term out. */
    private static final Duration CAMPAIGN_DELAY = Duration.ofMillis(100);

    private volatile @Nullable Floor floor;
    private final LongSupplier nanoClock;
    private final Keeper keeper;
    private final BooleanSupplier lapsed;
    private final BooleanSupplier awaitsLeader;
    private volatile long openedAtNs;
    private volatile long vouchedTerm = -1;

    Fence(
            @Nullable Floor floor,
            LongSupplier nanoClock,
            Keeper keeper,
            BooleanSupplier lapsed,
            BooleanSupplier awaitsLeader) {
        this.awaitsLeader = awaitsLeader;
        this.lapsed = lapsed;
        this.keeper = keeper;
        this.floor = floor;
        this.nanoClock = nanoClock;
        openedAtNs = nanoClock.getAsLong();
    }

    public static Fence open(LongSupplier nanoClock) {
        return new Fence(NONE, nanoClock, (_, _) -> {}, () -> false, () -> false);
    }

    public static Fence closed(LongSupplier nanoClock) {
        return new Fence(null, nanoClock, (_, _) -> {}, () -> false, () -> false);
    }

    /** Every survey's floor is safe by itself, so the lowest is kept: a higher one may name a log that has since died. */
    synchronized void lowerTo(Floor surveyed) {
        Floor old = floor;
        if (old == null) {
            openedAtNs = nanoClock.getAsLong();
        }
        floor = old == null
                ? surveyed
                : new Floor(Math.min(old.term(), surveyed.term()), LogPosition.min(old.log(), surveyed.log()));
    }

    /** Takes over from the replica's last server in this process. The disk must still hold all that that one promised. */
    void inherit(Fence earlier) {
        Floor old = earlier.floor();
        if (old != null) {
            lowerTo(old);
        }
    }

    /** Must be called before the replica's vote in a term, or its copy of a log, can be counted by anyone, itself included. */
    public void promise(long term, LogPosition log) throws IOException {
        Floor now = floor;
        if (now != null) {
            keeper.keep(term, now.max(new Floor(term, log)));
        }
    }

    /** A pre-vote promises nothing and carries the term before the election's, so only its log is judged. */
    public boolean admitsCandidate(long term, LogPosition log, boolean preVote) {
        Floor now = floor();
        return now != null && (preVote || term > now.term()) && log.compareTo(now.log()) >= 0;
    }

    /** Says whether a replica with this log may be elected in some term. */
    public boolean admitsLog(LogPosition log) {
        return admitsCandidate(0, log, true);
    }

    public boolean isOpen() {
        return floor() != null;
    }

    boolean hasLapsed() {
        return lapsed.getAsBoolean();
    }

    public boolean mayCampaign() {
        return nanoClock.getAsLong() - openedAtNs > CAMPAIGN_DELAY.toNanos();
    }

    /** Says whether the replica should neither ask for a pre-vote nor grant one yet. See {@link LocalVoters#awaitsLeader} and {@link LeaderTrust}. */
    public boolean awaitsLeader() {
        return awaitsLeader.getAsBoolean();
    }

    public boolean admitsLeader(long term) {
        Floor now = floor();
        return now != null && term > now.term();
    }

    /** Takes the term of the leader that the node follows, which is thus of its own founding. */
    public void vouchFor(long term) {
        vouchedTerm = term;
    }

    public boolean isVouchedFor(long term) {
        return term == vouchedTerm;
    }

    /** Says whether a replica with this log has forgotten nothing. A leader that the fence admitted has then written to it. */
    public boolean isCurrent(LogPosition log) {
        Floor now = floor();
        return now != null && (now.equals(NONE) || log.term() > now.term());
    }

    private @Nullable Floor floor() {
        return hasLapsed() ? null : floor;
    }
}
