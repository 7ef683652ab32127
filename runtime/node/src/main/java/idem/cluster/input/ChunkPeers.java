package idem.cluster.input;

import idem.cluster.store.BlobRequest;
import idem.cluster.store.Disk;
import idem.cluster.transport.Address;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Service;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.wire.RecordCodec;
import idem.verifier.input.FileContent;
import idem.verifier.input.UnreadableInputError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes chunks between the caches of the nodes that read them, so that a chunk's few holders are not asked a thousand times. One
 * of the holders is its {@link ChunkTracker}. This only saves time: whatever goes wrong, the caller turns to the holders.
 */
final class ChunkPeers {
    private static final Duration TRACKER_TIMEOUT = Duration.ofMillis(500);

    /** A peer may itself be waiting for another. The transport ends the wait for one that comes to be suspected. */
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    sealed interface Question {}

    record Announce(String sha256, Address reader) implements Question {}

    record Read(String sha256, int offset, int length) implements Question {}

    /** The answer to {@link Announce}. That to {@link Read} is the bytes themselves. */
    record Referral(@Nullable Address peer) {}

    private static final RecordCodec<Question> QUESTIONS = RecordCodec.of(Question.class);
    private static final RecordCodec<Referral> REFERRALS = RecordCodec.of(Referral.class);

    private final Transport transport;
    private final Supplier<List<Disk>> liveDisks;
    private final ChunkCache cache;
    private final ChunkTracker tracker = new ChunkTracker();
    private final AtomicLong fetchedBytes = new AtomicLong();

    ChunkPeers(Transport transport, Supplier<List<Disk>> liveDisks, ChunkCache cache) {
        this.transport = transport;
        this.liveDisks = liveDisks;
        this.cache = cache;
        transport.onRequest(Service.INPUT, this::answer);
    }

    /** Blocks until a peer has given a chunk with the right hash, or it is clear that none will. */
    Optional<byte[]> fetch(BlobRef chunk) {
        try {
            Optional<byte[]> content = trackerOf(chunk)
                    .map(address -> announce(chunk, address).peer())
                    .map(peer -> read(chunk, peer))
                    .filter(bytes -> Sha256.of(bytes).equals(chunk.sha256()));
            content.ifPresent(bytes -> fetchedBytes.addAndGet(bytes.length));
            return content;
        } catch (CompletionException | CancellationException unanswered) {
            return Optional.empty();
        }
    }

    long fetchedBytes() {
        return fetchedBytes.get();
    }

    private Optional<Address> trackerOf(BlobRef chunk) {
        List<Disk> holders = liveDisks.get().stream()
                .filter(disk -> chunk.holders().contains(disk.id()))
                .sorted(Comparator.comparingInt(Disk::id))
                .toList();
        return holders.isEmpty()
                ? Optional.empty()
                : Optional.of(holders.get(Math.floorMod(chunk.sha256().hashCode(), holders.size()))
                        .address());
    }

    private Referral announce(BlobRef chunk, Address to) {
        Address self = Objects.requireNonNull(transport.self().address());
        return REFERRALS.decode(ask(to, new Announce(chunk.sha256(), self), TRACKER_TIMEOUT));
    }

    private byte[] read(BlobRef chunk, Address peer) {
        ByteBuffer content = ByteBuffer.allocate(chunk.size());
        while (content.hasRemaining()) {
            int length = Math.min(BlobRequest.PIECE_BYTES, content.remaining());
            content.put(ask(peer, new Read(chunk.sha256(), content.position(), length), PEER_TIMEOUT));
        }
        return content.array();
    }

    private byte[] ask(Address node, Question question, Duration timeout) {
        return transport
                .request(node, Service.INPUT, question.getClass(), QUESTIONS.encode(question), timeout)
                .join();
    }

    private CompletableFuture<byte[]> answer(Peer from, byte[] body) {
        return switch (QUESTIONS.decode(body)) {
            case Announce(String sha256, Address reader) -> {
                Optional<Address> peer =
                        tracker.refer(sha256, reader, transport.loop().nanoTime());
                yield CompletableFuture.completedFuture(REFERRALS.encode(new Referral(peer.orElse(null))));
            }
            case Read(String sha256, int offset, int length) ->
                cache.find(new ChunkCache.Key(sha256, null))
                        .orElseThrow(() -> new IllegalStateException("this node no longer has chunk " + sha256))
                        .thenCompose(content -> transport.loop().offload(() -> pieceOf(content, offset, length)));
        };
    }

    private static byte[] pieceOf(FileContent content, int offset, int length) throws IOException {
        try {
            return content.read(offset, length);
        } catch (UnreadableInputError evicted) {
            throw new IOException(evicted);
        }
    }
}
