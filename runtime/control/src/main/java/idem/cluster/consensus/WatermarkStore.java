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

    /** A restart marker lapses unless it is written again. */
    private static final Duration RESTART_MARKER_GAP = Duration.ofHours(1);

    private final VoterDisk disk;
    private final Loop loop;
    private final ProgressNote progress;
    private final DistinctLog log = new DistinctLog();
    private final AtomicReference<CommitWatermark> latest;
    private final AtomicBoolean syncing = new AtomicBoolean();
    private final Object noting = new Object();
    private volatile CommitWatermark synced;
    private volatile Runnable afterSync = () -> {};

    /** With each leader's nonce, it has those of all that came before. */
    private final AtomicReference<Set<Long>> nonces;

    private volatile Set<Long> syncedNonces;
    private volatile ReconfigurationMarker reconfigurationMarker;
    private ReconfigurationMarker keptMarker;
    private volatile RestartMarker restartMarker;
    private long retryAtNs;
    private long restartMarkerDueNs;

    WatermarkStore(VoterDisk disk, Loop loop) {
        restartMarker = disk.restartMarker();
        ReconfigurationMarker remembered = restartMarker.reconfigurationMarker();
        this.disk = disk;
        this.loop = loop;

        synced = disk.watermark();
        syncedNonces = disk.nonces();
        nonces = new AtomicReference<>(syncedNonces);
        keptMarker = disk.reconfigurationMarker();
        reconfigurationMarker = keptMarker.at().isBefore(remembered.at()) ? remembered : keptMarker;
        retryAtNs = loop.nanoTime();
        restartMarkerDueNs = retryAtNs;
        latest = new AtomicReference<>(synced);
        progress = new ProgressNote(disk, this::noncesUpTo, restartMarker.progress(), this::remember);
        NotedProgress noted = progress.inherited().note();
        if (noncesUpTo(synced).isEmpty()
                && noted.watermark().nonce() == synced.nonce()
                && !noted.nonces().isEmpty()) {
            learn(noted.nonces());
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

    /** Returns the nonces of all the leaders up to one of this disk's watermarks, or none if they are not known. */
    public Set<Long> noncesUpTo(CommitWatermark watermark) {
        Set<Long> known = Objects.requireNonNull(nonces.get());
        return known.contains(watermark.nonce()) ? known : Set.of();
    }

    /** Says whether a log lacks any leader up to this disk's watermark, given its leaders' nonces, or none if they are not known. */
    boolean knowsLeaderMissingFrom(Set<Long> logged) {
        CommitWatermark now = get();
        return Stream.concat(Stream.of(now.nonce()), noncesUpTo(now).stream())
                .anyMatch(nonce -> CommitWatermark.isLacking(nonce, logged));
    }

    /**
     * Says whether a ledger has come to the leader of this disk's watermark by way of other leaders. Raft matches entries by term and
     * index, so it appends to a log that ends in another history's entries of the same term.
     */
    boolean contradicts(LeaderHistory applied) {
        CommitWatermark now = get();
        Set<Long> known = noncesUpTo(now);
        return applied.latestNonce() == now.nonce() && !known.isEmpty() && !known.equals(applied.nonces());
    }

    /** Takes the nonces of all the leaders so far. They are synced with the next watermark, as are those that follow. */
    public void learn(Set<Long> all) {
        nonces.set(all);
    }

    /** Takes the nonces of the latest few leaders, unless there may be a gap before them. */
    public void learnLatest(Set<Long> few) {
        nonces.updateAndGet(known -> {
            if (known.containsAll(few) || Collections.disjoint(known, few)) {
                return known;
            }
            Set<Long> more = new HashSet<>(known);
            more.addAll(few);
            return more;
        });
    }

    /** Takes a watermark of a history that includes this disk's. It never blocks. */
    public void raise(CommitWatermark told) {
        latest.accumulateAndGet(told, CommitWatermark::max);
        syncSoon();
    }

    /** Does as {@link #raise} does, for a node that has just joined, and blocks until the watermark is on the disk. */
    public void raiseAndSync(CommitWatermark told) throws IOException {
        if (get().equals(CommitWatermark.NONE)) {
            forgetMarkerBeyond(told.log());
        }
        latest.accumulateAndGet(told, CommitWatermark::max);
        progress.joined(sync());
    }

    /** Returns the latest position that this node knows to be committed, though its data folder may have forgotten it. */
    LogPosition position() {
        return LogPosition.max(get().log(), reconfigurationMarker.at());
    }

    /** Takes note of who votes. It blocks if that has changed, or could not be written before. */
    void noteVoters(List<Address> first, List<Address> voters, LogPosition committed) throws IOException {
        synchronized (noting) {
            progress.begin();
            ReconfigurationMarker before = reconfigurationMarker;
            reconfigurationMarker = reconfigurationMarker.with(first, voters, committed);
            if (!reconfigurationMarker.equals(before) || loop.nanoTime() - restartMarkerDueNs >= 0) {
                restartMarkerDueNs = loop.nanoTime() + RESTART_MARKER_GAP.toNanos();
                keepRestartMarker(restartMarker.with(reconfigurationMarker));
            }
            if (!reconfigurationMarker.equals(keptMarker) && loop.nanoTime() - retryAtNs >= 0) {
                retryAtNs = loop.nanoTime() + SYNC_GAP.toNanos();
                keepReconfigurationMarker();
                retryAtNs = loop.nanoTime();
            }
        }
    }

    /** Takes the leaders that a replica has applied. It adds them to the restart marker once for each new leader, and never moves its watermark back. */
    void noteLeaders(LeaderHistory applied) throws IOException {
        if (progress.inherited().isCold()) {
            // The next process would take the machine for one that has heard from a leader.
            return;
        }
        synchronized (noting) {
            CommitWatermark noted = restartMarker.progress().watermark();
            CommitWatermark later = noted.log().isBefore(synced.log()) ? synced : noted;
            if (later.nonce() != 0
                    && applied.latestNonce() == later.nonce()
                    && restartMarker.at(later).leaderHistory() == null
                    && !contradicts(applied)) {
                keepRestartMarker(new RestartMarker(reconfigurationMarker, later, applied));
            }
        }
    }

    private void remember(CommitWatermark noted) throws IOException {
        synchronized (noting) {
            keepRestartMarker(restartMarker.at(noted).with(reconfigurationMarker));
        }
    }

    /**
     * Gives a disk that has gone back the watermark that the restart marker has of a later leader, and all the leaders between. It is then like one whose
     * replica has only fallen behind. It does nothing unless the disk's watermark is of that history, and some log has {@code reached} the restart marker's.
     */
    void restore(long nonce, LogPosition reached) {
        RestartMarker remembered = restartMarker;
        remembered
                .watermarkAfter(get())
                .filter(later -> later.nonce() == nonce && !reached.isBefore(later.log()))
                .ifPresent(later -> {
                    learn(Objects.requireNonNull(remembered.leaderHistory()).nonces());
                    raise(later);
                });
    }

    /**
     * Moves the reconfiguration marker before a configuration with a new node can commit, which {@link #noteVoters} hears of only afterwards. The
     * final one is logged once the joint one is committed, so every disk that does not name the node is then behind the reconfiguration marker. It blocks
     * only in a change of voters. A write that fails is left to that method, which tries again, unless a lone voter is growing.
     *
     * @param logged the latest configuration of a replica whose copy of it is about to count
     */
    void expectVoters(List<Address> first, VoterConfiguration logged, Supplier<LogPosition> committed)
            throws IOException {
        if (logged.isChanging()) {
            synchronized (noting) {
                // A node may be coming back before any round has seen it gone.
                reconfigurationMarker = reconfigurationMarker.among(first, addressesOf(logged.outgoing()));
            }
        }
        if (reconfigurationMarker.lacksAnyOf(first, addressesOf(logged.replicas()))) {
            moveMarkerTo(committed.get());
            // No other disk could stop an old one of a lone voter, so the pair must not commit without this note.
            if (logged.replicas().size() == 2 && disk.partner().isPresent()) {
                keepReconfigurationMarker();
            }
        }
    }

    synchronized CommitWatermark sync() throws IOException {
        CommitWatermark now = get();
        if (!now.equals(synced)) {
            disk.keepWatermark(now);
            synced = now;
            afterSync.run();
            progress.follow(now);
        }
        keepNonces();
        return now;
    }

    private void keepRestartMarker(RestartMarker next) throws IOException {
        restartMarker = next;
        disk.keepRestartMarker(next);
    }

    private void keepReconfigurationMarker() throws IOException {
        synchronized (noting) {
            if (!reconfigurationMarker.equals(keptMarker)) {
                disk.keepReconfigurationMarker(reconfigurationMarker);
                keptMarker = reconfigurationMarker;
            }
        }
    }

    private void moveMarkerTo(LogPosition committed) {
        synchronized (noting) {
            if (!reconfigurationMarker.at().isBefore(committed)) {
                return;
            }
            reconfigurationMarker = new ReconfigurationMarker(reconfigurationMarker.voters(), committed);
            try {
                keepRestartMarker(restartMarker.with(reconfigurationMarker));
                keepReconfigurationMarker();
            } catch (IOException e) {
                log.report("could not note a new voter in the cluster's folder: " + e);
            }
        }
    }

    private static List<Address> addressesOf(List<VoterId> replicas) {
        return replicas.stream().map(VoterId::address).toList();
    }

    /** If this disk is empty, and the leader is behind the node's reconfiguration marker, the cluster was founded again. So the marker goes. */
    private void forgetMarkerBeyond(LogPosition committed) throws IOException {
        synchronized (noting) {
            if (committed.isBefore(reconfigurationMarker.at())) {
                reconfigurationMarker = ReconfigurationMarker.NONE;
                keepRestartMarker(restartMarker.with(reconfigurationMarker));
            }
        }
    }

    /** Without them a disk is only harder to place, so a node goes on though they find no room. */
    private void keepNonces() {
        Set<Long> now = Objects.requireNonNull(nonces.get());
        if (!now.equals(syncedNonces)) {
            try {
                disk.keepNonces(now);
                syncedNonces = now;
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
