package idem.cluster.net;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's routed traffic with one other. It is thread-safe, and calls no handler.
 *
 * <p>Frames are numbered and the peer sends receipts, so the two ends see for themselves whatever goes wrong between
 * them, and the nodes on the way need remember nothing. A path that falls silent stays in use until a scout has come
 * back along another. So a peer that is itself paused or starved causes no change of path, and nothing is sent again.
 */
final class Pair {
    /** Allows for passing on a long frame at 5 MB/s. */
    private static final long BYTES_PER_MS = 5_000;
    /** Each recent change of path doubles the wait before the next. */
    private static final long FIRST_PENALTY_MS = 500;

    private static final long MOST_PENALTY_MS = 8_000;
    private static final long PENALTY_LASTS_MS = 15_000;
    private static final long SHORTCUT_EVERY_MS = 5_000;
    private static final int SHORTCUTS_TRIED = 4;
    private static final long LOSS_REPORT_EVERY_MS = 300;

    private final Address self;
    private final Address peer;
    private final long life;
    private final Links links;
    private final Temper temper;
    private final Trails trails;
    private final PendingCalls calls = new PendingCalls();
    private final Arrivals arrivals = new Arrivals();

    private Grid grid;
    private Path usual;
    private Path path;
    private @Nullable Search search;
    /** The path whose silence began the last search, until it is heard from. */
    private @Nullable Path doubted;

    private long sent;
    private long confirmed;
    private long knownGapAt;
    private long silentSinceMs;
    private long longestFrameBytes;
    private long changedMs;
    private long penaltyMs;
    private long shortcutTriedMs;
    private boolean lossUnreported;
    private long nextLossReportMs;

    Pair(Address self, long life, Address peer, Grid grid, Links links, Temper temper, Trails trails) {
        this.self = self;
        this.life = life;
        this.peer = peer;
        this.grid = grid;
        this.links = links;
        this.temper = temper;
        this.trails = trails;
        usual = grid.usual(self, peer);
        path = usual;
        sent = Envelope.numberBeforeFirst(life);
        confirmed = sent;
        knownGapAt = sent;
    }

    PendingCalls calls() {
        return calls;
    }

    /** Returns false if the frame was dropped before it left. */
    synchronized boolean send(Frame frame, Grid latest) {
        follow(latest);
        return sendInOrder(frame);
    }

    /** Gives an idle path something to confirm, so that a break is found before anybody waits for it. */
    synchronized void probe(Grid latest) {
        if (confirmed == sent) {
            send(Frame.ofSignal(Frame.Kind.SCOUT), latest);
        }
    }

    /** Reads the envelope of a frame from the peer, which {@code hop} has handed over. */
    synchronized void receive(Frame.Kind kind, Envelope envelope, Address hop) {
        if (arrivals.note(envelope, hop, temper.nowMs())) {
            lossUnreported = true;
            noteIfDetour(Path.back(envelope.stops(), hop));
        }
        if (kind == Frame.Kind.SCOUT) {
            signal(Frame.Kind.SCOUT_BACK, Path.back(envelope.stops(), hop));
        }
        if (kind != Frame.Kind.SCOUT_BACK || scoutCameBack(Path.back(envelope.stops(), hop))) {
            confirm(envelope);
        }
    }

    /** Hears that the connection to {@code hop} has broken, and says whether it was this pair's own. */
    synchronized boolean connectionBroke(Address hop) {
        if (!path.firstHop().equals(hop)) {
            return false;
        }
        if (search == null && confirmed < sent) {
            beginSearch();
        }
        return path.hops() == 1;
    }

    /** Runs the timers, and says whether it is time to report that frames were lost. */
    synchronized boolean tick(Grid latest) {
        long nowMs = temper.nowMs();
        if (arrivals.isReceiptDue(nowMs)) {
            arrivals.wayBack().ifPresent(back -> signal(Frame.Kind.RECEIPT, back));
            arrivals.receiptSent();
        }
        if (confirmed < sent) {
            follow(latest);
            watchPath(nowMs);
        }
        if (!lossUnreported || nowMs < nextLossReportMs) {
            return false;
        }
        lossUnreported = false;
        nextLossReportMs = nowMs + LOSS_REPORT_EVERY_MS;
        calls.giveUpAfter(patienceMs());
        return true;
    }

    synchronized boolean needsTicks() {
        return lossUnreported || arrivals.owesReceipt() || (confirmed < sent && isWorthSeeking());
    }

    private void noteIfDetour(Path taken) {
        if (!taken.equals(usual)) {
            temper.detourTaken();
        }
    }

    private boolean isWorthSeeking() {
        return grid.isLive(peer.key()) || !calls.isEmpty();
    }

    /** With nothing on its way, the path can change without harm to order. */
    private void follow(Grid latest) {
        if (latest.equals(grid)) {
            return;
        }
        grid = latest;
        boolean wasUsual = path.equals(usual);
        boolean open = grid.isOpen(path);
        usual = grid.usual(self, peer);
        if (confirmed == sent && (wasUsual || !open)) {
            path = usual;
        } else if (!open && search == null) {
            beginSearch();
        }
    }

    private void watchPath(long nowMs) {
        if (search == null && nowMs - silentSinceMs > patienceMs()) {
            beginSearch();
            doubted = path;
        }
        Search current = search;
        if (current == null) {
            tryShortcuts(nowMs);
            return;
        }
        Path found = current.outcome();
        if (found != null) {
            penaltyMs = Math.clamp(2 * recentPenaltyMs(), FIRST_PENALTY_MS, MOST_PENALTY_MS);
            change(found);
            noteIfDetour(found);
        } else if (current.isRoundDue() && isWorthSeeking()) {
            sendInOrder(Frame.ofSignal(Frame.Kind.SCOUT));
            Set<Path> paths = current.nextRound(grid, !calls.isEmpty());
            arrivals.wayBack().ifPresent(paths::add);
            scout(paths);
        }
    }

    private void beginSearch() {
        search = new Search(self, peer, temper, trails);
        trails.doubt(peer);
    }

    private void tryShortcuts(long nowMs) {
        if (nowMs - shortcutTriedMs >= SHORTCUT_EVERY_MS && temper.hasScoutsLeft()) {
            shortcutTriedMs = nowMs;
            if (grid.cost(path) > grid.cost(usual)) {
                scout(Stream.of(List.of(usual), grid.shortest(self, peer), trails.towards(peer, grid, SHORTCUTS_TRIED))
                        .flatMap(List::stream)
                        .filter(other -> grid.cost(other) < grid.cost(path))
                        .collect(Collectors.toSet()));
            }
        }
    }

    private void scout(Set<Path> paths) {
        paths.stream().filter(other -> !other.equals(path)).forEach(other -> signal(Frame.Kind.SCOUT, other));
        temper.spendScouts(paths.size());
        links.counters().scouts.add(paths.size());
    }

    /** Says whether it came by the path in use. What another knows of our frames says nothing for that path. */
    private boolean scoutCameBack(Path by) {
        if (by.equals(doubted)) {
            doubted = null;
            temper.falseAlarm();
        }
        if (by.equals(path)) {
            return true;
        }
        if (search != null) {
            search.found(by, grid);
        } else if (grid.cost(by) < grid.cost(path) && temper.nowMs() - changedMs >= SHORTCUT_EVERY_MS) {
            change(by);
        }
        return false;
    }

    /** Skips a number, so that both ends report a loss: what took the old path may come late, or never. */
    private void change(Path next) {
        path = next;
        search = null;
        changedMs = temper.nowMs();
        shortcutTriedMs = changedMs;
        silentSinceMs = changedMs;
        sent++;
        sendInOrder(Frame.ofSignal(Frame.Kind.SCOUT));
        links.counters().reroutes.increment();
    }

    private void confirm(Envelope envelope) {
        if (envelope.received() <= confirmed || envelope.received() > sent) {
            return;
        }
        confirmed = envelope.received();
        if (path.isReverseOf(envelope.stops())) {
            trails.confirm(peer, path);
        }
        silentSinceMs = temper.nowMs();
        longestFrameBytes = confirmed == sent ? 0 : longestFrameBytes;
        search = null;
        if (envelope.gapAt() > knownGapAt) {
            knownGapAt = envelope.gapAt();
            lossUnreported = true;
        }
    }

    private boolean sendInOrder(Frame frame) {
        if (confirmed == sent) {
            silentSinceMs = temper.nowMs();
        }
        longestFrameBytes = Math.max(longestFrameBytes, frame.body().length);
        arrivals.receiptSent();
        return links.bulkTo(path.firstHop()).send(frame.in(arrivals.envelope(life, ++sent, path)));
    }

    private void signal(Frame.Kind kind, Path along) {
        links.bulkTo(along.firstHop())
                .send(Frame.ofSignal(kind).in(arrivals.envelope(life, Envelope.UNNUMBERED, along)));
    }

    private long patienceMs() {
        return temper.patienceMs() + recentPenaltyMs() + longestFrameBytes / BYTES_PER_MS;
    }

    private long recentPenaltyMs() {
        return temper.nowMs() - changedMs < PENALTY_LASTS_MS ? penaltyMs : 0;
    }
}
