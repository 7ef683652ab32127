package idem.cluster.index;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.InventoryPart;
import idem.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * All that can be had from an index's file. A record that can't be decoded costs only itself, as a damaged one does.
 *
 * @param wasDamaged whether it has a record of {@link UnnamedBlobs}, in the place of earlier damage
 */
record Reading(List<IndexUpdate> updates, boolean damaged, boolean wasDamaged, boolean unreadable) {
    interface Taker {
        void take(IndexUpdate update, byte[] record) throws IOException;
    }

    static Reading of(RecordLog file, InventoryPart part, Consumer<IndexUpdate> onEach) {
        List<IndexUpdate> updates = new ArrayList<>();
        Reading rest =
                oneByOne(file, onEach.andThen(update -> within(part, update).ifPresent(updates::add)));
        return new Reading(updates, rest.damaged, rest.wasDamaged, rest.unreadable);
    }

    /** Hands the updates over instead of keeping them, since together they take the file's size. */
    static Reading oneByOne(RecordLog file, Consumer<IndexUpdate> taker) {
        try {
            return between(file, 0, Long.MAX_VALUE, (update, _) -> taker.accept(update));
        } catch (IOException e) {
            ResultIndex.ERRORS.report(file + " can't be read; check this node's disk: " + e);
            return new Reading(List.of(), false, false, true);
        }
    }

    /** Does the same for the records between two lengths of the file, and hands over their bytes too. */
    static Reading between(RecordLog file, long from, long to, Taker taker) throws IOException {
        var isMalformed = new AtomicBoolean();
        var wasDamaged = new AtomicBoolean();
        RecordLog.Contents contents = file.read(from, to, record -> {
            try {
                IndexUpdate update = ResultIndex.UPDATES.decode(record);
                wasDamaged.compareAndSet(false, update.doubt() == IndexUpdate.Doubt.UNNAMED);
                taker.take(update, record);
            } catch (MalformedException e) {
                isMalformed.set(true);
            }
        });
        if (contents.unreadable()) {
            ResultIndex.ERRORS.report(file + " can't all be read; check this node's disk");
        }
        return new Reading(List.of(), contents.damaged() || isMalformed.get(), wasDamaged.get(), contents.unreadable());
    }

    Stream<RunListing> runs() {
        return updates.stream()
                .map(IndexUpdate::listing)
                .filter(listing -> !listing.identity().equals(ResultIndex.NO_RUN));
    }

    Tombstones tombstones() {
        return updates.stream()
                .map(IndexUpdate::tombstones)
                .filter(Objects::nonNull)
                .reduce(Tombstones.NONE, Tombstones::plus);
    }

    boolean isWhole() {
        return !damaged && !wasDamaged && !unreadable;
    }

    /** Leaves out a record that only lists other parts' results. */
    private static Optional<IndexUpdate> within(InventoryPart part, IndexUpdate update) {
        RunListing some = part.of(update.listing());
        boolean isOthers = some.results().isEmpty()
                && !update.listing().results().isEmpty()
                && some.origin() == null
                && some.stop() == null;
        return isOthers
                ? Optional.empty()
                : Optional.of(new IndexUpdate(some, update.from(), update.to(), update.doubt(), update.tombstones()));
    }
}
