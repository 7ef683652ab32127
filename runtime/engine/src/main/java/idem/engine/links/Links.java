package idem.engine.links;

import idem.engine.futures.FutureName;
import idem.engine.placement.Traffic;
import idem.engine.run.Owner;
import idem.engine.run.Taint;
import idem.engine.trace.RunClock;
import idem.engine.wire.ByteWriter;
import idem.engine.wire.PacketKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** All the links of one incarnation of one shard. Each opens when it is first used. */
public final class Links {
    public static final int NO_INCARNATION = -1;

    /** For what a checkpoint waits for: pins, probes and their answers. All shards send those at about the same time. */
    static final long UPKEEP_LINGER_NS = 1 << 25;
    /** For what nobody waits for. */
    static final long IDLE_LINGER_NS = 1 << 29;

    /** So many batches cost about a tenth of a usual slice, in this thread and the network's. */
    private static final int BATCHES_PER_SLICE = 32;

    private static final int MOST_SLICES_JOINED = 16;

    private final int shard;
    private final int incarnation;
    private final Taint taint;
    private final WriteCoalescer coalescer;
    private final PacketBuffer packetBuffer;
    private final Pages pages;
    private final int cores;
    private final LongSupplier nanoClock;
    private final Map<Integer, OutLink> outgoing = new HashMap<>();
    private final Map<Integer, InLink> incoming = new HashMap<>();
    private final Set<Integer> toConfirm = new HashSet<>();
    /** The peers that owe this shard an ack, or are owed one. */
    private final BitSet timed = new BitSet();

    private final TrafficCounter traffic = new TrafficCounter();
    private List<Owner> owners;
    private int checkpointed;
    private long checkpointedNs;

    /** When the committed checkpoint was taken, or else when this incarnation began. */
    private long committedNs;

    private long logBytes;
    private long backlogBytes;
    private long remoteBatches;
    private long sentBytes;

    /** The batches with requests that have left the node in this turn, and in the last turn that sent any. */
    private int batchesInTurn;

    private int batchesPerTurn;

    /** Batches that a checkpoint must hold, in order, for one receiver. */
    public record InFlight(int receiver, List<Batch> batches) {}

    /** Opens no link yet. {@code checkpointed} is the epoch of the checkpoint that the shard starts from. */
    public Links(
            int shard,
            List<Owner> owners,
            int checkpointed,
            WriteCoalescer coalescer,
            Pages pages,
            int cores,
            RunClock runClock,
            LongSupplier nanoClock,
            long nowNs) {
        this.shard = shard;
        this.owners = owners;
        this.checkpointed = checkpointed;
        this.nanoClock = nanoClock;
        this.coalescer = coalescer;
        packetBuffer = new PacketBuffer(shard, coalescer, runClock);
        this.pages = pages;
        this.cores = cores;
        incarnation = owners.get(shard).incarnation();
        committedNs = nowNs;
        taint = new Taint(owners.get(shard));
    }

    /** Returns the shard's taint, which each batch takes along. */
    public Taint taint() {
        return taint;
    }

    /** Returns the epoch of the shard's latest checkpoint, committed or not. */
    public int checkpointed() {
        return checkpointed;
    }

    /** Counts the batches that were sent to other nodes. */
    public long remoteBatches() {
        return remoteBatches;
    }

    /** Returns the traffic of the {@code elapsedNs} since the last call. */
    public Traffic takeTraffic(long elapsedNs) {
        return traffic.take(elapsedNs, peer -> nodeOf(peer) != nodeOf(shard));
    }

    public int nodeOf(int peer) {
        return owners.get(peer).node();
    }

    public int incarnationOf(int peer) {
        return owners.get(peer).incarnation();
    }

    /** Returns where the next batch to {@code receiver} must be written before it is sent, in whole words. */
    public ByteWriter logTo(int receiver) {
        return to(receiver).tail();
    }

    /** Hears that the next batch to {@code receiver} is from a checkpoint, so that it is paced as a replay. */
    public void extendReplay(int receiver) {
        to(receiver).extendReplay();
    }

    /** Sends a batch again that a checkpoint held. */
    public void send(int receiver, Batch batch) {
        logTo(receiver).append(batch.body(), 0, batch.body().length);
        send(receiver, batch.unresolved(), NO_INCARNATION);
    }

    /**
     * Sends a batch that has requests, replies or values. It lingers for as long as the receiver has said it may.
     *
     * @param knownTo an incarnation of the receiver that has no use for the batch, and so is sent only its header
     */
    public void send(int receiver, List<FutureName> unresolved, int knownTo) {
        batchesInTurn += nodeOf(receiver) == nodeOf(shard) ? 0 : 1;
        send(receiver, unresolved, knownTo, false, to(receiver).lingerNs());
    }

    /**
     * Sends a batch that only keeps the books, or gives credit. That is in a hurry only if its receiver is about to run
     * out, and the requests that it invites are in a hurry too.
     */
    public void sendNotes(int receiver, OptionalLong creditSlackNs) {
        long lingerNs = creditSlackNs.isEmpty()
                ? UPKEEP_LINGER_NS
                : Math.max(LingerEstimator.lingerWithin(creditSlackNs.getAsLong() / 2), lingerNsFrom(receiver));
        send(receiver, List.of(), NO_INCARNATION, creditSlackNs.isEmpty(), lingerNs);
    }

    /** Hears of batches that would have been sent, were the receiver on another node. */
    public void countSaved(int receiver, int batches) {
        if (batches > 0) {
            traffic.count(receiver, batches);
        }
    }

    /** Hears the least time that any request of the latest batch from {@code sender} will wait here. */
    public void observeSlack(int sender, long slackNs, long nowNs) {
        Objects.requireNonNull(incoming.get(sender)).observe(slackNs, nowNs, checkpointed);
    }

    /** Returns how long the batches that come from {@code sender} may have lingered at each hop. */
    public long lingerNsFrom(int sender) {
        InLink link = incoming.get(sender);
        return link == null || nodeOf(sender) == nodeOf(shard) ? 0 : link.lingerNs();
    }

    private void send(int receiver, List<FutureName> unresolved, int knownTo, boolean upkeep, long lingerNs) {
        remoteBatches += nodeOf(receiver) == nodeOf(shard) ? 0 : 1;
        if (lingerNs == 0) {
            traffic.count(receiver, 1);
        }
        OutLink link = to(receiver);
        backlogBytes -= link.backlogBytes();
        int bytes = link.send(unresolved, knownTo, upkeep, lingerNs, nanoClock.getAsLong());
        logBytes += bytes;
        sentBytes += bytes;
        traffic.sent(bytes, nodeOf(receiver) != nodeOf(shard));
        backlogBytes += link.backlogBytes();
        timed.set(receiver);
    }

    /** Hands the network all that the other methods have sent. */
    public void flush() {
        packetBuffer.flush(false);
    }

    /** As {@link #flush}, and lets go of the other shards' packets that were waiting for this one's. */
    public void endTurn() {
        packetBuffer.flush(true);
        batchesPerTurn = batchesInTurn > 0 ? batchesInTurn : batchesPerTurn;
        batchesInTurn = 0;
    }

    /**
     * Returns for how many usual slices the shard's objects should run before they send. Each slice ends with a batch for every
     * receiver, so a shard with hundreds would spend more on its batches than on what is in them.
     */
    public int slicesPerTurn() {
        return Math.clamp(batchesPerTurn / BATCHES_PER_SLICE, 1, MOST_SLICES_JOINED);
    }

    public boolean hasUnflushed() {
        return !packetBuffer.isEmpty();
    }

    /** Returns the number that the next batch to {@code receiver} will get. */
    public long nextBatch(int receiver) {
        return to(receiver).end();
    }

    /** Says whether a batch is in its receiver's committed checkpoint, so that it will never be sent again. */
    public boolean isDurable(int receiver, long batch) {
        return batch < to(receiver).logStart();
    }

    /** Takes a packet from another shard, and says whether it is a batch that must now be applied. */
    public boolean receive(byte[] packet, int bodyBytes) {
        int peer = Header.fromShard(packet);
        if (Header.toIncarnation(packet) != incarnation
                || Header.fromIncarnation(packet) != owners.get(peer).incarnation()) {
            return false;
        }
        if (PacketKind.of(packet) == PacketKind.ACK) {
            to(peer).acknowledge(packet, nanoClock.getAsLong());
            updateTimer(peer);
            return false;
        }
        boolean next = incoming.computeIfAbsent(peer, _ -> new InLink(packetBuffer, routeTo(peer), 0))
                .take(packet, bodyBytes, checkpointed);
        traffic.received(next ? bodyBytes : 0, nodeOf(peer) != nodeOf(shard));
        updateTimer(peer);
        return next && bodyBytes > 0;
    }

    /** Says whether {@code sender} has yet to repeat some of the batches that an earlier incarnation of either shard had. */
    public boolean isReplaying(int sender) {
        InLink link = incoming.get(sender);
        return link != null && link.isReplaying();
    }

    /** Returns about how long an earlier incarnation of this shard worked on from its checkpoint, as {@code sender} has it. */
    public long replaySpanNs(int sender) {
        return Objects.requireNonNull(incoming.get(sender)).replaySpanNs();
    }

    /** Asks for at most so much more of such a replay. */
    public void pace(int sender, long mostBytes) {
        Objects.requireNonNull(incoming.get(sender)).pace(mostBytes, checkpointed);
    }

    public void follow(List<Owner> newOwners) {
        owners = newOwners;
        long nowNs = nanoClock.getAsLong();
        outgoing.forEach((peer, link) -> link.follow(owners.get(peer), nowNs));
        incoming.entrySet()
                .removeIf(link -> link.getValue().senderIncarnation()
                        != owners.get(link.getKey()).incarnation());
        outgoing.keySet().forEach(this::updateTimer);
    }

    /** Asks at once what arrived, since packets to {@code node} may have been lost. */
    public void connectionReset(int node) {
        long nowNs = nanoClock.getAsLong();
        outgoing.values().stream().filter(link -> link.node() == node).forEach(link -> link.probe(0, nowNs));
    }

    public void tick() {
        long nowNs = nanoClock.getAsLong();
        for (int peer = timed.nextSetBit(0); peer >= 0; peer = timed.nextSetBit(peer + 1)) {
            OutLink out = outgoing.get(peer);
            InLink in = incoming.get(peer);
            if (out != null) {
                out.tick(nowNs, isDear(peer));
            }
            if (in != null && in.owesAck() && isDear(peer)) {
                in.acknowledgeUnasked(checkpointed, nowNs);
            }
            updateTimer(peer);
        }
    }

    public boolean hasTimers() {
        return !timed.isEmpty();
    }

    /** Lists the futures that batches which may end up in the checkpoint of {@code epoch} mention unresolved. */
    public Set<FutureName> unresolvedInFlight(int epoch) {
        Set<FutureName> names = new LinkedHashSet<>();
        outgoing.values().forEach(link -> link.addUnresolved(epoch, names));
        return names;
    }

    /** Has the coming checkpoint wait until {@code receiver} has all that was sent before it, however little that is. */
    public void confirmBeforeSeal(int receiver) {
        toConfirm.add(receiver);
    }

    /** Does the same wherever holding the batches in flight would mean storing large values, which they mention. */
    public void confirmMentionsBeforeSeal(int epoch, ToLongFunction<FutureName> valueBytes) {
        outgoing.forEach((peer, link) -> {
            if (link.mentionedBytes(epoch, valueBytes) > OutLink.MOST_UNASKED_BYTES) {
                confirmBeforeSeal(peer);
            }
        });
    }

    /** Marks the instant of the shard's checkpoint, and asks receivers what theirs will cover, where that pays. */
    public void checkpoint(int epoch) {
        checkpointed = epoch;
        long nowNs = nanoClock.getAsLong();
        checkpointedNs = nowNs;
        incoming.values().forEach(InLink::checkpoint);
        outgoing.forEach((peer, link) -> link.checkpoint(isDear(peer) && !toConfirm.contains(peer), nowNs));
        toConfirm.clear();
    }

    /** Says whether the checkpoint has heard from all the receivers that it asked. */
    public boolean canSeal() {
        return outgoing.values().stream().allMatch(link -> link.canSeal(checkpointed));
    }

    /** Says whether all that was sent before the checkpoint is known to have arrived. */
    public boolean hasAllArrived() {
        return outgoing.values().stream().allMatch(OutLink::hasAllArrived);
    }

    /** Says whether a seal that was made in {@code epoch} may have relied on the checkpoint of a receiver that is now lost. */
    public boolean hasLostReceiverSince(int epoch) {
        return outgoing.values().stream().anyMatch(link -> link.logBytes() > 0 && link.wasReplacedAfter(epoch));
    }

    public List<InFlight> seal() {
        return gather(link -> link.seal(checkpointed));
    }

    /** Returns every batch that is in no committed checkpoint of its receiver's. */
    public List<InFlight> logs() {
        return gather(OutLink::log);
    }

    /** Returns each sender, its incarnation, and how many of its batches have been taken. */
    public long[] positions() {
        return incoming.entrySet().stream()
                .flatMapToLong(link -> LongStream.of(
                        link.getKey(),
                        link.getValue().senderIncarnation(),
                        link.getValue().taken()))
                .toArray();
    }

    /** Goes on from the {@link #positions} of a checkpoint, so that senders need not repeat what it holds. */
    public void resume(long[] positions) {
        outgoing.values().forEach(OutLink::resume);
        for (int i = 0; i < positions.length; i += 3) {
            int peer = (int) positions[i];
            if (owners.get(peer).incarnation() == positions[i + 1]) {
                incoming.put(peer, new InLink(packetBuffer, routeTo(peer), positions[i + 2]));
            }
        }
    }

    /** Trims the logs, now that the sealed checkpoint has been committed. */
    public void commit() {
        committedNs = checkpointedNs;
        outgoing.values().forEach(link -> link.commit(checkpointed, committedNs));
        logBytes = outgoing.values().stream().mapToLong(OutLink::logBytes).sum();
        backlogBytes =
                outgoing.values().stream().mapToLong(OutLink::backlogBytes).sum();
    }

    /** Counts the pages of the logs that commits will free, once objects stop running. */
    public long backlogBytes() {
        return backlogBytes;
    }

    /** Counts all the batches that it has ever logged. */
    public long sentBytes() {
        return sentBytes;
    }

    public long logBytes() {
        return logBytes;
    }

    private void updateTimer(int peer) {
        OutLink out = outgoing.get(peer);
        InLink in = incoming.get(peer);
        timed.set(peer, (out != null && !out.isAcked()) || (in != null && in.owesAck() && isDear(peer)));
    }

    /** Says whether a packet to {@code peer} that is in a hurry is likely to cost a write of its own at each hop. */
    private boolean isDear(int peer) {
        return coalescer.sharesWrites() && nodeOf(peer) != nodeOf(shard);
    }

    private List<InFlight> gather(Function<OutLink, List<Batch>> batchesOf) {
        List<InFlight> inFlight = new ArrayList<>();
        outgoing.forEach((peer, link) -> {
            List<Batch> batches = batchesOf.apply(link);
            if (!batches.isEmpty()) {
                inFlight.add(new InFlight(peer, batches));
            }
        });
        return inFlight;
    }

    private OutLink to(int peer) {
        OutLink link = outgoing.get(peer);
        if (link == null) {
            link = new OutLink(packetBuffer, new Log(pages), routeTo(peer), taint, cores, committedNs);
            outgoing.put(peer, link);
        }
        return link;
    }

    private Header.Route routeTo(int peer) {
        return new Header.Route(shard, incarnation, peer, owners.get(peer));
    }
}
