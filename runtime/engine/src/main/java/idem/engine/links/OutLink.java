package idem.engine.links;

import idem.engine.futures.FutureName;
import idem.engine.links.Log.Logged;
import idem.engine.run.Owner;
import idem.engine.run.Taint;
import idem.engine.wire.ByteWriter;
import idem.engine.wire.PacketKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The sending end of a link. It never resends on a timer: it asks what arrived, so a slow receiver isn't flooded. */
final class OutLink {
    /** For each of its node's cores, up to a few. A larger machine has larger rounds, and an ack waits for a turn at each end. */
    static final int WINDOW_BYTES = 1 << 20;

    private static final int MOST_WINDOWS = 4;

    /** About what the writes of a probe and its ack cost, in bytes of a checkpoint that goes to three disks. */
    static final int MOST_UNASKED_BYTES = 24 << 10;

    /** Receivers are in no hurry to ack, so this is also how long the loss of a last batch can go unseen. */
    private static final long QUIET_PROBE_NS = 1_000_000_000;

    private static final long URGENT_PROBE_NS = 200_000_000;

    private static final long HOPS = 2;
    /** An ack is most often late because the cluster is overloaded, so each repeat of a probe waits twice as long. */
    private static final long LONGEST_PROBE_GAP_NS = 1_600_000_000;

    private final PacketBuffer packetBuffer;
    private final Log bytes;
    private final Taint taint;
    private final int windowBytes;
    private Header.Route route;
    private final List<Logged> log = new ArrayList<>();
    private long logStart;
    private long logBytes;

    /** The batches from this one on only keep the books. Every checkpoint sends some, so no commit need free them all. */
    private long upkeepFrom;

    private long backlogBytes;

    private long sent;
    private long unackedBytes;

    /** The window, or as much of it as the receiver allows a replay. */
    private int roomBytes;

    private long replayEnd;

    /** About when the receiver began the work that no committed checkpoint holds. */
    private long unsavedSinceNs;

    /** The longest that an earlier incarnation of the receiver worked on from that checkpoint. */
    private long replaySpanNs;

    private int round;
    private long probedNs;
    private long backoffNs;
    /** How long the receiver has said that requests may linger. */
    private long lingerNs;

    private long acked;
    private long ackedAtCheckpoint;
    private int ackedCheckpointEpoch;

    private long endAtCheckpoint;
    /** The checkpoint waits for the acks of the batches before this one. */
    private long awaitedEnd;

    private long coveredAtSeal;

    OutLink(PacketBuffer packetBuffer, Log bytes, Header.Route route, Taint taint, int cores, long unsavedSinceNs) {
        this.unsavedSinceNs = unsavedSinceNs;
        windowBytes = WINDOW_BYTES * Math.min(cores, MOST_WINDOWS);
        roomBytes = windowBytes;
        this.packetBuffer = packetBuffer;
        this.bytes = bytes;
        this.route = route;
        this.taint = taint;
    }

    int node() {
        return route.peerOwner().node();
    }

    /** Returns the number that the next batch will get. */
    long end() {
        return logStart + log.size();
    }

    long logStart() {
        return logStart;
    }

    long logBytes() {
        return logBytes;
    }

    /** Counts the memory that running objects have taken here, as of the last batch or commit. */
    long backlogBytes() {
        return backlogBytes;
    }

    ByteWriter tail() {
        return bytes;
    }

    long lingerNs() {
        return lingerNs;
    }

    /** Sends what has been written to the {@link #tail}, and returns the size of its packet. */
    int send(List<FutureName> unresolved, int knownTo, boolean upkeep, long batchLingerNs, long nowNs) {
        // A batch shows the receiver any gap before it, just as a probe would.
        if (!isUrgent()) {
            probedNs = nowNs;
        }
        Logged batch = bytes.cut(unresolved, knownTo);
        boolean isNext = sent == end();
        log.add(batch);
        logBytes += batch.bytes();
        upkeepFrom = upkeep ? upkeepFrom : end();
        weigh();
        if (isNext && unackedBytes < roomBytes) {
            transmit(batch, batchLingerNs);
        }
        return batch.bytes();
    }

    void extendReplay() {
        replayEnd = end() + 1;
        roomBytes = InLink.LEAST_REPLAY_ROOM_BYTES;
    }

    /** Asks for room for the rest of a checkpoint's batches, if they were more than a few. */
    void resume() {
        if (sent < end()) {
            probe(0, probedNs);
        } else {
            roomBytes = windowBytes;
        }
    }

    boolean isAcked() {
        return acked == end();
    }

    void acknowledge(byte[] ack, long nowNs) {
        long taken = Header.getLong(ack, Header.COUNT);
        int epoch = Header.getInt(ack, Header.EPOCH);
        if (taken < acked || epoch < ackedCheckpointEpoch) {
            return;
        }
        backoffNs = 0;
        lingerNs = Header.getInt(ack, Header.LINGER);
        roomBytes = Math.min(windowBytes, Header.getInt(ack, Header.ROOM));
        for (; acked < taken; acked++) {
            unackedBytes -= acked < sent ? packetBytes(at(acked)) : 0;
            probedNs = nowNs;
        }
        sent = Math.max(sent, acked);
        ackedAtCheckpoint = Header.getLong(ack, Header.FLOOR);
        ackedCheckpointEpoch = epoch;
        if (Header.getInt(ack, Header.GAP) != 0 && Header.getInt(ack, Header.ROUND) == round) {
            goBack();
        }
        long before = sent;
        pump();
        if (before < awaitedEnd && sent >= awaitedEnd) {
            probe(Links.UPKEEP_LINGER_NS, nowNs);
        }
    }

    /** Asks what arrived, if an ack is overdue. Where writes are {@code dear}, it allows for lingering both ways. */
    void tick(long nowNs, boolean dear) {
        long quietNs = QUIET_PROBE_NS + (dear ? HOPS * (lingerNs + Links.IDLE_LINGER_NS) : 0);
        long gapNs = backoffNs > 0 ? backoffNs : isUrgent() ? URGENT_PROBE_NS : quietNs;
        if (!isAcked() && nowNs - probedNs >= gapNs) {
            backoffNs = Math.min(2 * gapNs, LONGEST_PROBE_GAP_NS);
            probe(Links.UPKEEP_LINGER_NS, nowNs);
        }
    }

    void probe(long probeLingerNs, long nowNs) {
        if (!isAcked()) {
            probedNs = nowNs;
            byte[] probe = route.stamp(new byte[Header.PROBE_BYTES], PacketKind.PROBE, round, sent, logStart);
            Header.setInt(probe, Header.REPLAY_LENGTH, (int) Math.max(0, replayEnd - logStart));
            Header.setInt(probe, Header.REPLAY_SPAN, Math.clamp(replaySpanNs / 1_000_000, 0, Integer.MAX_VALUE));
            packetBuffer.add(node(), probe, probeLingerNs);
        }
    }

    /** Asks a receiver that has a new owner where to go on from. It may have far more than its committed checkpoint did. */
    void follow(Owner owner, long nowNs) {
        if (!owner.equals(route.peerOwner())) {
            route = new Header.Route(route.shard(), route.incarnation(), route.peer(), owner);
            acked = logStart;
            ackedAtCheckpoint = logStart;
            ackedCheckpointEpoch = 0;
            backoffNs = 0;
            lingerNs = 0;
            roomBytes = windowBytes;
            replayEnd = end();
            replaySpanNs = Math.max(replaySpanNs, nowNs - unsavedSinceNs);
            unsavedSinceNs = nowNs;
            probedNs = nowNs;
            goBack();
            probe(0, nowNs);
        }
    }

    /** Adds the unresolved futures of the batches that the receiver's checkpoint of {@code epoch} may not cover. */
    void addUnresolved(int epoch, Set<FutureName> names) {
        uncovered(epoch, end()).forEach(batch -> names.addAll(batch.unresolved()));
    }

    /** Adds up the sizes of those futures' values. */
    long mentionedBytes(int epoch, ToLongFunction<FutureName> valueBytes) {
        return uncovered(epoch, end()).stream()
                .flatMap(batch -> batch.unresolved().stream())
                .distinct()
                .mapToLong(valueBytes)
                .sum();
    }

    /**
     * Asks what has arrived, unless the checkpoint {@code mayStore} a few batches instead. It does so only once for any
     * batch, so a run that has come to rest is soon seen to have.
     */
    void checkpoint(boolean mayStore, long nowNs) {
        boolean stores = mayStore && acked >= endAtCheckpoint && sent == end() && isLittleUnacked();
        endAtCheckpoint = end();
        if (!stores) {
            awaitedEnd = endAtCheckpoint;
            probe(Links.UPKEEP_LINGER_NS, nowNs);
        }
    }

    boolean canSeal(int epoch) {
        return acked >= awaitedEnd || wasReplacedAfter(epoch);
    }

    /** Says whether the receiver has got a new owner since {@code epoch}, and so takes no checkpoint of that. */
    boolean wasReplacedAfter(int epoch) {
        return route.peerOwner().incarnation() > epoch;
    }

    boolean hasAllArrived() {
        return acked >= endAtCheckpoint;
    }

    /** Returns the batches that the sender's checkpoint must hold, because the receiver's may not. */
    List<Batch> seal(int epoch) {
        coveredAtSeal = covered(epoch);
        return read(uncovered(epoch, Math.max(endAtCheckpoint, logStart)));
    }

    List<Batch> log() {
        return read(log);
    }

    /** Hears that the sender's checkpoint of {@code epoch}, which it took at {@code takenNs}, has been committed. */
    void commit(int epoch, long takenNs) {
        if (!wasReplacedAfter(epoch)) {
            unsavedSinceNs = takenNs;
            replaySpanNs = 0;
        }
        if (coveredAtSeal > logStart) {
            List<Logged> covered = log.subList(0, (int) (coveredAtSeal - logStart));
            covered.forEach(batch -> logBytes -= batch.bytes());
            covered.clear();
            logStart = coveredAtSeal;
            bytes.trim(log.isEmpty() ? null : log.getFirst());
        }
        weigh();
    }

    private void weigh() {
        backlogBytes = upkeepFrom > logStart ? Math.max(logBytes, bytes.pageBytes()) : 0;
    }

    /** Lists the batches not known to be covered by the receiver's checkpoint of {@code epoch}, up to {@code limit}. */
    private List<Logged> uncovered(int epoch, long limit) {
        return log.subList((int) (Math.min(covered(epoch), limit) - logStart), (int) (limit - logStart));
    }

    /** What a receiver took before it heard the call will be in its checkpoint, or the epoch will not commit. */
    private long covered(int epoch) {
        if (wasReplacedAfter(epoch)) {
            return logStart;
        }
        return Math.max(logStart, ackedCheckpointEpoch < epoch ? acked : ackedAtCheckpoint);
    }

    /** A checkpoint would store even the batches that have travelled as mere headers in full. */
    private boolean isLittleUnacked() {
        return unackedBytes <= MOST_UNASKED_BYTES
                && LongStream.range(acked, sent)
                                .map(number -> at(number).bytes())
                                .sum()
                        <= MOST_UNASKED_BYTES;
    }

    /** Says whether a checkpoint, or batches beyond the window, are waiting for an ack. */
    private boolean isUrgent() {
        return acked < awaitedEnd || sent < end();
    }

    private void goBack() {
        round++;
        sent = acked;
        unackedBytes = 0;
    }

    private void pump() {
        while (sent < end() && unackedBytes < roomBytes) {
            transmit(at(sent), 0);
        }
    }

    private void transmit(Logged batch, long packetLingerNs) {
        byte[] header = route.stamp(new byte[Header.BATCH_BYTES], PacketKind.BATCH, round, sent++, logStart);
        Header.setInt(header, Header.TAINT, taint.epoch());
        if (isKnown(batch)) {
            transmitAlone(header);
        } else {
            packetBuffer.add(node(), header, batch.share(), packetLingerNs);
        }
        unackedBytes += packetBytes(batch);
    }

    /** Nobody waits for it, and the next batch or probe takes it along. */
    private void transmitAlone(byte[] header) {
        packetBuffer.add(node(), header, Links.IDLE_LINGER_NS);
    }

    /** Says whether the receiver has all that is in a batch, and needs only to count it. */
    private boolean isKnown(Logged batch) {
        return batch.knownTo() == route.peerOwner().incarnation();
    }

    private int packetBytes(Logged batch) {
        return isKnown(batch) ? Header.BATCH_BYTES : batch.bytes();
    }

    private static List<Batch> read(List<Logged> batches) {
        return batches.stream().map(Logged::copy).toList();
    }

    private Logged at(long number) {
        return log.get((int) (number - logStart));
    }
}
