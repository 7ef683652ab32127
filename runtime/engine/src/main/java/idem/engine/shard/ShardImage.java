package idem.engine.shard;

import static java.util.function.Predicate.not;

import idem.engine.checkpoint.LayerBlob;
import idem.engine.futures.CellWriter;
import idem.engine.futures.DeferredValues;
import idem.engine.futures.FutureName;
import idem.engine.links.Links;
import idem.engine.serving.PopulationImage;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageChain;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.tasks.TaskImage;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a shard's checkpoints hold. The parts are written and read in order, since the futures that are saved are those
 * that the objects hold. They are committed in reverse, since channels are collected only once the links are trimmed.
 */
final class ShardImage {
    private final ShardParts parts;
    private final List<CheckpointParticipant> participants;

    record Snapshot(Image image, Set<FutureName> valuesInUse) {}

    ShardImage(ShardParts parts) {
        this.parts = parts;
        participants = List.of(
                new ObjectsPart(parts), new FuturesPart(parts), new ResultsPart(parts), new LinksPart(parts.links));
    }

    Snapshot write(ImageChain foundation, @Nullable DeferredValues deferred) {
        var out = new ImageWriter(parts.world.program().statics(), foundation, parts.paging);
        out.writeInt(parts.links.taint().epoch());
        var draft = new CheckpointParticipant.Draft(out, CellWriter.forCheckpointOf(parts.futures), deferred);
        participants.forEach(participant -> participant.write(draft));
        return new Snapshot(out.finish(), draft.valuesInUse);
    }

    /** Takes the content of each layer, and returns the reader, which is at its end. */
    ImageReader read(List<byte[]> layers) {
        List<byte[]> stored =
                layers.stream().filter(not(DeferredValues::isLayer)).toList();
        List<byte[]> deferred = layers.stream().filter(DeferredValues::isLayer).toList();
        var in = new ImageReader(parts.world.program().statics(), LayerBlob.images(stored), parts.paging);
        // It comes first, since the batches that are sent again take it along.
        parts.links.taint().raiseTo(in.readInt());
        LayerBlob.resend(stored.getLast(), parts.links);
        participants.forEach(participant -> participant.read(in, deferred));
        return in;
    }

    /** A {@code partial} commit lacks some shards' pins, so no future is forgotten on its strength. */
    void commit(int epoch, boolean partial) {
        participants.reversed().stream()
                .filter(participant -> !(partial && participant instanceof FuturesPart))
                .forEach(participant -> participant.commit(epoch));
    }

    /** The objects, with their queues and their tasks. */
    private record ObjectsPart(ShardParts parts) implements CheckpointParticipant {
        @Override
        public void write(Draft draft) {
            parts.sends.write(draft.out);
            parts.channelTable.write(draft.held, draft.out);
            if (parts.world.tuning().auditsIdleObjects()) {
                PopulationImage.auditIdleGroups(parts.population, parts.services);
            }
            PopulationImage.write(parts.population, parts.services, draft.held, draft.out);
            TaskImage.write(parts.tasks, draft.held.producers(), draft.out);
        }

        @Override
        public void read(ImageReader in, List<byte[]> deferred) {
            parts.sends.read(parts.links, in);
            parts.channelTable.read(in);
            PopulationImage.read(parts.population, parts.services, in);
            TaskImage.read(parts.tasks, parts.world.program(), in);
        }

        @Override
        public void commit(int epoch) {
            parts.collector.commit(parts.population::isAlive);
            parts.sends.commit();
            parts.population.commit();
            parts.tasks.commit();
        }
    }

    private record FuturesPart(ShardParts parts) implements CheckpointParticipant {
        @Override
        public void write(Draft draft) {
            draft.valuesInUse = parts.futures.save(draft.out, draft.held, draft.deferred);
        }

        @Override
        public void read(ImageReader in, List<byte[]> deferred) {
            parts.futures.restore(in);
            deferred.forEach(layer -> DeferredValues.restore(layer, parts.futures));
        }

        @Override
        public void commit(int epoch) {
            parts.subscriptions.commit(epoch, parts.futures);
            parts.futures.sightings().commit();
        }
    }

    private record ResultsPart(ShardParts parts) implements CheckpointParticipant {
        @Override
        public void write(Draft draft) {
            parts.results.write(draft.out);
        }

        @Override
        public void read(ImageReader in, List<byte[]> deferred) {
            parts.results.read(in, parts.services);
        }
    }

    private record LinksPart(Links links) implements CheckpointParticipant {
        @Override
        public void write(Draft draft) {
            draft.out.writeLongs(links.positions());
        }

        @Override
        public void read(ImageReader in, List<byte[]> deferred) {
            links.resume(in.readLongs());
        }

        @Override
        public void commit(int epoch) {
            links.commit();
        }
    }
}
