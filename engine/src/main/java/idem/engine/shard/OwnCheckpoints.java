package idem.engine.shard;

import idem.engine.links.Links;
import idem.engine.ports.BlobRef;
import idem.engine.run.Checkpointing;
import idem.engine.run.Course;
import idem.engine.run.Layer;
import idem.engine.run.Report;
import idem.engine.run.RunCommand;
import idem.engine.snapshot.ImageChain;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sees a shard's independent checkpoints through, one at a time. Each holds the whole of the shard's logs, so it waits
 * for no other shard. The first after an epoch's call is also the shard's answer to it, given once it is committed and
 * all that was sent before it has arrived.
 */
final class OwnCheckpoints {
    private static final long INTERVAL_NS = 2_000_000_000;
    private static final long LEAST_GAP_NS = 250_000_000;
    private static final long RETRY_NS = 300_000_000;
    private static final long REVIEW_NS = 50_000_000;
    private static final long PATIENCE_NS = 4_000_000_000L;

    /** Larger logs get a blob of their own, so that a restore doesn't fetch stale ones along with the older layers. */
    private static final long SHARED_LOG_BYTES = 256 << 10;

    private static final long LEAST_EAGER_BYTES = 1 << 20;
    private static final double GOLDEN_RATIO = 0.6180339887;

    private final int shard;
    private final int incarnation;
    private final Surroundings world;
    private final Driver driver;
    private final Links links;
    private final Checkpoints layers;
    private long dueNs;
    private long takenNs;
    private long askedNs;
    private long activityAtCheckpoint;
    private long lastBytes;
    private boolean hurried;
    private int serial;
    private Checkpoints.@Nullable Taken unsealed;
    private boolean unsealedAnswers;
    private long reviewedNs;
    private List<CompletableFuture<BlobRef>> storing = List.of();
    private @Nullable Offered offered;
    private long offeredNs;
    private @Nullable Offered answer;
    private int answeredEpoch = -1;

    private record Offered(
            Report.Offer offer, List<Layer> images, ImageChain chain, int epoch, Report.@Nullable Checkpoint report) {}

    OwnCheckpoints(int shard, int incarnation, Surroundings world, Driver driver, Links links, Checkpoints layers) {
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.driver = driver;
        this.links = links;
        this.layers = layers;
        takenNs = nowNs();
        askedNs = takenNs;
        // Staggered: a sender that checkpoints together with its receivers holds a whole interval of its output.
        dueNs = takenNs + (long) (INTERVAL_NS * (0.25 + shard * GOLDEN_RATIO % 1));
    }

    /** Hears that the node has nothing to do, or is short of memory, so that waiting would only hold the run up. */
    void hurry(boolean crowded, boolean called) {
        hurried |= called;
        if (crowded && nowNs() - askedNs >= LEAST_GAP_NS) {
            askedNs = nowNs();
            links.askForCheckpoints();
        }
    }

    boolean isDue(boolean called, long activity) {
        if (unsealed != null || !storing.isEmpty()) {
            return false;
        }
        long owedBytes = links.undurableBytes();
        if (!called && activity == activityAtCheckpoint && owedBytes == 0) {
            return false;
        }
        long nowNs = nowNs();
        boolean worthwhile =
                Checkpointing.CHOSEN == Checkpointing.EAGER && owedBytes > Math.max(LEAST_EAGER_BYTES, 2 * lastBytes);
        return nowNs - dueNs >= 0
                || (hurried && called)
                || (nowNs - takenNs >= LEAST_GAP_NS && (worthwhile || links.isAsked()));
    }

    void taken(Checkpoints.Taken taken, boolean called) {
        takenNs = nowNs();
        // Keeping to the grid keeps shards staggered.
        while (dueNs - takenNs < INTERVAL_NS / 4) {
            dueNs += INTERVAL_NS;
        }
        hurried = false;
        activityAtCheckpoint = taken.census().activity();
        links.markImage();
        unsealed = taken;
        unsealedAnswers = called;
        reviewedNs = takenNs - REVIEW_NS;
    }

    private void sealIfReady(Checkpoints.Taken taken, boolean called) {
        reviewedNs = nowNs();
        byte[] image = taken.image().blob();
        List<Links.InFlight> logs = links.undurable();
        long logBytes = logs.stream()
                .flatMap(log -> log.batches().stream())
                .mapToLong(batch -> batch.packet().length)
                .sum();
        if (Checkpointing.CHOSEN == Checkpointing.PATIENT
                && logBytes > Math.max(SHARED_LOG_BYTES, image.length)
                && reviewedNs - takenNs < PATIENCE_NS) {
            return;
        }
        unsealed = null;
        List<byte[]> blobs = logBytes <= SHARED_LOG_BYTES
                ? List.of(LayerBlob.of(image, logs))
                : List.of(LayerBlob.of(image, List.of()), LayerBlob.of(new byte[0], logs));
        lastBytes = blobs.stream().mapToLong(blob -> blob.length).sum();
        driver.wrote(image.length, lastBytes - image.length, taken.usage().snapshotNs());
        int epoch = taken.epoch();
        int keeps = taken.image().keeps();
        ImageChain chain = taken.image().chain();
        var census = taken.census();
        var usage = taken.usage();
        storing = IntStream.range(0, blobs.size())
                .mapToObj(i -> world.blobs()
                        .putCheckpoint(epoch + (i == 0 ? Checkpointing.IMAGE_LEAD_EPOCHS : 0), blobs.get(i)))
                .toList();
        var _ = CompletableFuture.allOf(storing.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> driver.post(() -> {
                    if (failure != null) {
                        driver.fail("a checkpoint could not be stored: " + failure.getMessage());
                        return;
                    }
                    var layer = new RunCommand.NewLayer(storing.getFirst().join(), keeps);
                    offer(epoch, layer, chain, called ? new Report.Checkpoint(shard, layer, census, usage) : null);
                }));
    }

    void advance() {
        if (unsealed != null && nowNs() - reviewedNs >= REVIEW_NS) {
            sealIfReady(unsealed, unsealedAnswers);
        }
        if (offered != null && nowNs() - offeredNs >= RETRY_NS) {
            offeredNs = nowNs();
            world.network().toCoordinator(offered.offer().toPacket());
        }
        if (answer != null && answer.report() != null && answer.epoch() == links.checkpointed() && links.canSeal()) {
            answeredEpoch = answer.epoch();
            driver.checkpointed(answer.epoch(), answer.report());
            answer = null;
        }
    }

    /** Hears that a checkpoint is committed, and says whether that is news. */
    boolean commit(int committedSerial) {
        if (offered == null || committedSerial != serial) {
            return false;
        }
        layers.startFrom(offered.images(), offered.chain());
        answer = offered.report() == null ? answer : offered;
        offered = null;
        storing = List.of();
        return true;
    }

    /** Ends the open epoch, and says whether it did so with the answers of all shards. */
    boolean close(int committedEpoch) {
        boolean answered = answeredEpoch == committedEpoch;
        answeredEpoch = -1;
        return answered;
    }

    void cancel() {
        storing.forEach(blob -> blob.cancel(false));
    }

    private void offer(int epoch, RunCommand.NewLayer layer, ImageChain chain, Report.@Nullable Checkpoint report) {
        List<Layer> images = Course.stack(layers.committed(), epoch + Checkpointing.IMAGE_LEAD_EPOCHS, layer);
        List<Layer> all = new ArrayList<>(images);
        storing.stream().skip(1).forEach(logs -> all.add(new Layer(epoch, logs.join())));
        offered = new Offered(new Report.Offer(shard, incarnation, ++serial, all), images, chain, epoch, report);
        offeredNs = nowNs() - RETRY_NS;
    }

    private long nowNs() {
        return world.nanoClock().getAsLong();
    }
}
