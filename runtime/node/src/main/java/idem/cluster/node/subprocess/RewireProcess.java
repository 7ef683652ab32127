package idem.cluster.node.subprocess;

import idem.cluster.bucket.AllowedPlaces;
import idem.cluster.bucket.BucketClient;
import idem.cluster.bucket.NodeBuckets;
import idem.cluster.bucket.UnreadableObjectException;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.BlobClient;
import idem.cluster.transport.DistinctLog;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs a {@link Rewirer} for each program that this node is to wire anew. A wiring may need as much memory as the node has, so they go
 * one at a time, and not in the node's heap. It is thread-safe.
 */
public final class RewireProcess implements AutoCloseable {
    private static final int MOST_TRIES = 3;

    /** A process that never ends would otherwise hold up its run, and every later one, for good. */
    private static final Duration MOST_TIME = Duration.ofHours(2);

    /** Where a wiring's blobs and input are, and who knows the hashes of objects in buckets. */
    public record Sources(BlobClient blobs, NodeBuckets buckets, BucketClient servers) {}

    private final DistinctLog log = new DistinctLog();
    private final Lock turn = new ReentrantLock(true);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    /** The future fails if the cluster can't store the plan for now. Cancelling it ends the process. */
    public CompletableFuture<Reply> start(Request.Rewire request, Sources sources) {
        var reply = new CompletableFuture<Reply>();
        var _ = CompletableFuture.anyOf(closed, reply).thenRun(() -> reply.cancel(false));
        var _ = reply.thenAccept(answer -> {
            if (answer instanceof Reply.NotYet(String why)) {
                log.report(why);
            }
        });
        Thread.ofPlatform().name("rewire").daemon().start(() -> {
            turn.lock();
            try {
                tryUntilDone(request, sources, reply);
            } catch (RuntimeException | OutOfMemoryError e) {
                if (e.getCause() instanceof BlobGoneException gone) {
                    reply.complete(
                            new Reply.Refused("part of its program or input is lost (" + gone.getMessage() + ")"));
                } else if (e instanceof UnreadableObjectException unread && !unread.mayPass()) {
                    reply.complete(new Reply.Refused(String.valueOf(unread.getMessage())));
                } else {
                    reply.completeExceptionally(e);
                }
            } finally {
                turn.unlock();
            }
        });
        return request.claimed() == null ? reply : withoutRetries(reply);
    }

    /** A client is waiting, and must hear of a failure that may last. */
    private static CompletableFuture<Reply> withoutRetries(CompletableFuture<Reply> reply) {
        CompletableFuture<Reply> last = reply.handle((answer, failure) -> {
            if (failure instanceof CancellationException stopping) {
                throw stopping;
            }
            return switch (answer) {
                case null ->
                    new Reply.Refused(String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                            .getMessage()));
                case Reply.NotYet(String why) -> new Reply.Refused(why);
                default -> answer;
            };
        });
        var _ = last.whenComplete((_, _) -> reply.cancel(false));
        return last;
    }

    @Override
    public void close() {
        closed.complete(null);
    }

    /** A process that was killed says nothing against the program, so another is tried. */
    private static void tryUntilDone(Request.Rewire request, Sources sources, CompletableFuture<Reply> reply) {
        for (int tries = 1; !reply.isDone(); tries++) {
            try {
                Process process = CheckProcess.start(Rewirer.class, List.of());
                var _ = reply.copy()
                        .orTimeout(MOST_TIME.toSeconds(), TimeUnit.SECONDS)
                        .whenComplete((_, _) -> process.destroyForcibly());
                reply.complete(serve(process, request, sources));
            } catch (IOException e) {
                if (tries == MOST_TRIES) {
                    reply.complete(new Reply.Refused("a node's process for its wiring failed " + MOST_TRIES + " times ("
                            + e + "), perhaps since the machine has no memory to spare"));
                }
            }
        }
    }

    public static Reply serve(Process process, Request.Rewire request, Sources sources) throws IOException {
        var places = new AllowedPlaces(
                request.claimed() == null ? "" : request.claimed().submitter(),
                request.terms().places());
        byte[] answer = Rewirer.REQUESTS.encode(request);
        while (true) {
            Rewirer.send(process.getOutputStream(), answer);
            switch (nextCallOf(process)) {
                case Rewirer.Call.Fetch(BlobRef blob)
                when blob.isInBucket() -> {
                    places.require(blob);
                    answer = sources.buckets().read(blob);
                }
                case Rewirer.Call.HashObject(List<BlobRef> chunks) -> {
                    chunks.forEach(places::require);
                    answer = sources.servers().sha256Of(chunks).getBytes(StandardCharsets.US_ASCII);
                }
                case Rewirer.Call.Fetch(BlobRef blob) ->
                    answer = await(sources.blobs().get(blob), process);
                case Rewirer.Call.Store(byte[] content) ->
                    answer = Rewirer.BLOBS.encode(await(sources.blobs().putDurable(content), process));
                case Rewirer.Call.End(Reply reply) -> {
                    return reply;
                }
            }
        }
    }

    /** A blob whose holders are down must not hold up later wirings, once this one has been ended. */
    private static <T> T await(CompletableFuture<T> transfer, Process process) throws IOException {
        while (!transfer.handle((_, _) -> true)
                .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                .join()) {
            if (!process.isAlive()) {
                transfer.cancel(true);
                throw new IOException("it ended while it waited for a blob");
            }
        }
        return transfer.join();
    }

    private static Rewirer.Call nextCallOf(Process process) throws IOException {
        Thread watch = Thread.startVirtualThread(() -> CheckProcess.endIfIdle(process));
        try {
            return Rewirer.CALLS.decode(Rewirer.receive(process.getInputStream()));
        } finally {
            watch.interrupt();
        }
    }
}
