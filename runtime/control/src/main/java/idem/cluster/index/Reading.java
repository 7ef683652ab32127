package idem.cluster.index;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.engine.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** All that can be had from an index's file. A record that can't be decoded costs only itself, as a damaged one does. */
record Reading(List<IndexUpdate> updates, boolean damaged, boolean unreadable) {
    static Reading of(RecordLog file) {
        try {
            RecordLog.Contents contents = file.readAll();
            List<IndexUpdate> updates =
                    contents.records().stream().flatMap(Reading::decode).toList();
            if (contents.unreadable()) {
                ResultIndex.ERRORS.report(file + " can't all be read; check this node's disk");
            }
            return new Reading(
                    updates,
                    contents.damaged() || updates.size() < contents.records().size(),
                    contents.unreadable());
        } catch (IOException e) {
            ResultIndex.ERRORS.report(file + " can't be read; check this node's disk: " + e);
            return new Reading(List.of(), false, true);
        }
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
        return !damaged && !unreadable;
    }

    private static Stream<IndexUpdate> decode(byte[] record) {
        try {
            return Stream.of(ResultIndex.UPDATES.decode(record));
        } catch (MalformedException e) {
            return Stream.empty();
        }
    }
}
