package idem.cluster.consensus;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.Address;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A disk's {@link CommitWatermark}, which reaches the disk within about a second, or at once if need be. It is thread-safe. */
public final class WatermarkStore {
    private static final Duration SYNC_GAP = Duration.ofSeconds(1);

    /** A memo lapses unless it is written again. */
    private static final Duration MEMO_GAP = Duration.ofHours(1);

    private final VoterDisk disk;
    private final Loop loop;
    private final ProgressNote progress;
    private final DistinctLog log = new DistinctLog();
    private final AtomicReference<CommitWatermark> latest;
    private final AtomicBoolean syncing = new AtomicBoolean();
    private final Object noting = new Object();
    private volatile CommitWatermark synced;
    private volatile Runnable afterSync = () -> {};

    /** With each leader's draw, it has those of all that came before. */
    private final AtomicReference<Set<Long>> draws;

    private volatile Set<Long> syncedDraws;
    private volatile ReconfigurationMarker growth;
    private ReconfigurationMarker keptGrowth;
    private volatile RestartMarker memo;
    private long retryAtNs;
    private long memoDueNs;

    WatermarkStore(VoterDisk disk, Loop loop) {
        memo = disk.memo();
        ReconfigurationMarker remembered = memo.growth();
        this.disk = disk;
        this.loop = loop;

        synced = disk.mark();
        syncedDraws = disk.draws();
        draws = new AtomicReference<>(syncedDraws);
        keptGrowth = disk.growth();
        growth = keptGrowth.at().isBefore(remembered.at()) ? remembered : keptGrowth;
        retryAtNs = loop.nanoTime();
        memoDueNs = retryAtNs;
        latest = new AtomicReference<>(synced);
        progress = new ProgressNote(disk, this::drawsUpTo, memo.progress(), this::remember);
        NotedProgress noted = progress.inherited().note();
        if (drawsUpTo(synced).isEmpty()
                && noted.mark().draw() == synced.draw()
                && !noted.draws().isEmpty()) {
            learn(noted.draws());
        }
    }

    public CommitWatermark get() {
        return Objects.requireNonNull(latest.get());
    }

    CommitWatermark synced() {
        return synced;
    }

    public ProgressNote progress() {
        return progress;
    }

    void afterSync(Runnable task) {
        afterSync = task;
    }

    /** Returns the draws of all the leaders up to one of this disk's marks, or none if they are not known. */
    public Set<Long> drawsUpTo(CommitWatermark mark) {
        Set<Long> known = Objects.requireNonNull(draws.get());
        return known.contains(mark.draw()) ? known : Set.of();
    }

    /** Says whether a log lacks any leader up to this disk's mark, given its leaders' draws, or none if they are not known. */
    boolean knowsLeaderMissingFrom(Set<Long> logged) {
        CommitWatermark now = get();
        return Stream.concat(Stream.of(now.draw()), drawsUpTo(now).stream())
                .anyMatch(draw -> CommitWatermark.isLacking(draw, logged));
    }

    /**
     * Says whether a ledger has come to the leader of this disk's mark by way of other leaders. Raft matches entries by term and
     * index, so it appends to a log that ends in another history's entries of the same term.
     */
    boolean contradicts(LeaderHistory applied) {
        CommitWatermark now = get();
        Set<Long> known = drawsUpTo(now);
        return applied.latestDraw() == now.draw() && !known.isEmpty() && !known.equals(applied.draws());
    }

    /** Takes the draws of all the leaders so far. They are synced with the next mark, as are those that follow. */
    public void learn(Set<Long> all) {
        draws.set(all);
    }

    /** Takes the draws of the latest few leaders, unless there may be a gap before them. */
    public void learnLatest(Set<Long> few) {
        draws.updateAndGet(known -> {
            if (known.containsAll(few) || Collections.disjoint(known, few)) {
                return known;
            }
            Set<Long> more = new HashSet<>(known);
            more.addAll(few);
            return more;
        });
    }

    /** Takes a mark of a history that includes this disk's. It never blocks. */
    public void raise(CommitWatermark told) {
        latest.accumulateAndGet(told, CommitWatermark::max);
        syncSoon();
    }

    /** Does as {@link #raise} does, for a node that has just joined, and blocks until the mark is on the disk. */
    public void raiseAndSync(CommitWatermark told) throws IOException {
        if (get().equals(CommitWatermark.NONE)) {
            forgetGrowthBeyond(told.log());
        }
        latest.accumulateAndGet(told, CommitWatermark::max);
        progress.joined(sync());
    }

    /** Returns the latest position that this node knows to be committed, though its data folder may have forgotten it. */
    LogPosition position() {
        return LogPosition.max(get().log(), growth.at());
    }

    /** Takes note of who votes. It blocks if that has changed, or could not be written before. */
    void noteVoters(List<Address> first, List<Address> voters, LogPosition committed) throws IOException {
        synchronized (noting) {
            progress.begin();
            ReconfigurationMarker before = growth;
            growth = growth.with(first, voters, committed);
            if (!growth.equals(before) || loop.nanoTime() - memoDueNs >= 0) {
                memoDueNs = loop.nanoTime() + MEMO_GAP.toNanos();
                keepMemo(memo.with(growth));
            }
            if (!growth.equals(keptGrowth) && loop.nanoTime() - retryAtNs >= 0) {
                retryAtNs = loop.nanoTime() + SYNC_GAP.toNanos();
                keepGrowth();
                retryAtNs = loop.nanoTime();
            }
        }
    }

    /** Takes the leaders that a replica has applied. It adds them to the memo once for each new leader, and never moves its mark back. */
    void noteLeaders(LeaderHistory applied) throws IOException {
        synchronized (noting) {
            CommitWatermark noted = memo.progress().mark();
            CommitWatermark later = noted.log().isBefore(synced.log()) ? synced : noted;
            if (later.draw() != 0
                    && applied.latestDraw() == later.draw()
                    && memo.at(later).lineage() == null
                    && !contradicts(applied)) {
                keepMemo(new RestartMarker(growth, later, applied));
            }
        }
    }

    private void remember(CommitWatermark noted) throws IOException {
        synchronized (noting) {
            keepMemo(memo.at(noted).with(growth));
        }
    }

    /**
     * Gives a disk that has gone back the mark that the memo has of a later leader, and all the leaders between. It is then like one whose
     * replica has only fallen behind. It does nothing unless the disk's mark is of that history, and some log has {@code reached} the memo's.
     */
    void restore(long draw, LogPosition reached) {
        RestartMarker remembered = memo;
        remembered
                .markAfter(get())
                .filter(later -> later.draw() == draw && !reached.isBefore(later.log()))
                .ifPresent(later -> {
                    learn(Objects.requireNonNull(remembered.lineage()).draws());
                    raise(later);
                });
    }

    /**
     * Moves the growth before a configuration with a new node can commit, which {@link #noteVoters} hears of only afterwards. The
     * final one is logged once the joint one is committed, so every disk that does not name the node is then behind the growth. It blocks
     * only in a change of voters. A write that fails is left to that method, which tries again, unless a lone voter is growing.
     *
     * @param logged the latest configuration of a replica whose copy of it is about to count
     */
    void expectVoters(List<Address> first, VoterConfiguration logged, Supplier<LogPosition> committed)
            throws IOException {
        if (logged.isChanging()) {
            synchronized (noting) {
                // A node may be coming back before any round has seen it gone.
                growth = growth.among(first, addressesOf(logged.outgoing()));
            }
        }
        if (growth.lacksAnyOf(first, addressesOf(logged.replicas()))) {
            moveGrowthTo(committed.get());
            // No other disk could stop an old one of a lone voter, so the pair must not commit without this note.
            if (logged.replicas().size() == 2 && disk.partner().isPresent()) {
                keepGrowth();
            }
        }
    }

    synchronized CommitWatermark sync() throws IOException {
        CommitWatermark now = get();
        if (!now.equals(synced)) {
            disk.keepMark(now);
            synced = now;
            afterSync.run();
            progress.follow(now);
        }
        keepDraws();
        return now;
    }

    private void keepMemo(RestartMarker next) throws IOException {
        memo = next;
        disk.keepMemo(next);
    }

    private void keepGrowth() throws IOException {
        synchronized (noting) {
            if (!growth.equals(keptGrowth)) {
                disk.keepGrowth(growth);
                keptGrowth = growth;
            }
        }
    }

    private void moveGrowthTo(LogPosition committed) {
        synchronized (noting) {
            if (!growth.at().isBefore(committed)) {
                return;
            }
            growth = new ReconfigurationMarker(growth.voters(), committed);
            try {
                keepMemo(memo.with(growth));
                keepGrowth();
            } catch (IOException e) {
                log.report("could not note a new voter in the cluster's folder: " + e);
            }
        }
    }

    private static List<Address> addressesOf(List<VoterId> replicas) {
        return replicas.stream().map(VoterId::address).toList();
    }

    /** An empty disk that joins behind its node's growth has joined a cluster that was founded again. */
    private void forgetGrowthBeyond(LogPosition committed) throws IOException {
        synchronized (noting) {
            if (committed.isBefore(growth.at())) {
                growth = ReconfigurationMarker.NONE;
                keepMemo(memo.with(growth));
            }
        }
    }

    /** Without them a disk is only harder to place, so a node goes on though they find no room. */
    private void keepDraws() {
        Set<Long> now = Objects.requireNonNull(draws.get());
        if (!now.equals(syncedDraws)) {
            try {
                disk.keepDraws(now);
                syncedDraws = now;
            } catch (IOException e) {
                log.report("could not note the cluster's leaders on this disk: " + e);
            }
        }
    }

    private void syncSoon() {
        if (!get().equals(synced) && syncing.compareAndSet(false, true)) {
            var _ = Tasks.call(this::sync, disk.io())
                    .whenComplete((_, _) -> loop.after(SYNC_GAP, () -> {
                        syncing.set(false);
                        syncSoon();
                    }));
        }
    }
}
