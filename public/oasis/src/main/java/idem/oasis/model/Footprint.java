package idem.oasis.model;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Zlib;
import idem.oasis.tables.BinaryRows;
import idem.oasis.tables.Distributions;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

//   footprint.bin   bins:i flags:i | for each event, rows of areaperil_id:u intensity_bin_id:i probability:f
//   footprint.idx   for each event, event_id:i offset:l size:l
//
// In footprint.bin.z each event's rows are a zlib stream, and if flags has bit 1 set, footprint.idx.z adds
// unzipped_size:l.
/** Reads where the events strike. */
public final class Footprint {
    private static final String ROW = "areaperil_id:u intensity_bin_id:i probability:f";
    private static final String INDEX = "event_id:i offset:l size:l";

    private final Map<Long, Integer> events;
    private final Map<Long, Integer> cells;

    private final List<Hazard> hazards = new ArrayList<>();

    private Footprint(long[] eventIds, long[] cellIds) {

        events = Items.positions(eventIds);
        cells = Items.positions(cellIds);
    }

    /** {@return the ids of the events to be run, in the table's order} */
    public static long[] eventIds(Folder folder, String table) {
        Map<Long, Boolean> ids = new LinkedHashMap<>();
        Rows rows = folder.open(table, "event_id", "event_id:i").filled();
        while (rows.next()) {
            rows.define(ids, "event_id", true);
        }
        return ids.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    /** {@return the hazard of each event that strikes one of the cells, in the events' order} */
    public static List<Hazard> read(Folder folder, String table, long[] eventIds, long[] cellIds) {
        Footprint footprint = new Footprint(eventIds, cellIds);
        boolean isZippedToo = folder.hasFile(table + ".bin.z") && folder.hasFile(table + ".idx.z");
        if (folder.takes(table, ".bin") && !isZippedToo) {
            footprint.readIndexed(folder, table, "");
        } else if (folder.takes(table, ".bin.z")) {
            footprint.readIndexed(folder, table, ".z");
        } else {
            footprint.readHeaded(folder.openHeaded(table, "event_id").filled());
        }
        footprint.hazards.sort(Comparator.comparingInt(Hazard::event));
        return footprint.hazards;
    }

    private void readHeaded(Rows rows) {
        String intensity = rows.either("intensity_bin_id", "intensity_bin_index");
        Distributions distributions = new Distributions(rows, "event_id", "areaperil_id", intensity);
        while (rows.next()) {
            add(rows, rows.longInteger("event_id"), intensity, distributions);
        }
        finish(distributions);
    }

    private void readIndexed(Folder folder, String table, String zipped) {
        InputFile file = folder.file(table + ".bin" + zipped);
        InputFile indexFile = folder.file(table + ".idx" + zipped);
        boolean sized =
                !zipped.isEmpty() && (BinaryRows.header(file, "bins:i flags:i").longInteger("flags") & 2) != 0;
        Rows index =
                new BinaryRows(indexFile, 0, indexFile.size(), sized ? INDEX + " unzipped_size:l" : INDEX).filled();
        Map<Long, Boolean> seen = new HashMap<>();
        while (index.next()) {
            index.define(seen, "event_id", true);
            long eventId = index.longInteger("event_id");
            if (events.containsKey(eventId)) {
                Rows rows = rows(file, index, !zipped.isEmpty());
                Distributions distributions = new Distributions(rows, "event_id", "areaperil_id", "intensity_bin_id");
                while (rows.next()) {
                    add(rows, eventId, "intensity_bin_id", distributions);
                }
                finish(distributions);
            }
        }
    }

    private static Rows rows(InputFile file, Rows index, boolean zipped) {
        long offset = index.longInteger("offset");
        long size = index.longInteger("size");
        if (offset < 0 || size < 0 || offset > file.size() || size > file.size() - offset) {
            throw new InvalidInputException(
                    file.name(),
                    "is cut short: its index puts event_id " + index.longInteger("event_id") + " beyond its end");
        }
        if (!zipped) {
            return new BinaryRows(file, offset, offset + size, ROW);
        }
        byte[] unzipped = Zlib.inflate(file.name(), file.read(offset, Math.toIntExact(size)), 0, (int) size);
        return new BinaryRows(InputFile.of(file.name(), unzipped), 0, unzipped.length, ROW);
    }

    private void add(Rows row, long eventId, String intensity, Distributions distributions) {
        if (cells.containsKey(row.longInteger("areaperil_id")) && events.containsKey(eventId)) {
            var _ = row.integer(intensity, 0, Integer.MAX_VALUE);
            distributions.add(eventId);
        }
    }

    private void finish(Distributions distributions) {
        distributions.drain((eventId, cellIds, intensities, probabilities) -> hazards.add(new Hazard(
                Objects.requireNonNull(events.get(eventId)),
                eventId,
                Arrays.stream(cellIds)
                        .mapToInt(cell -> Objects.requireNonNull(cells.get(cell)))
                        .toArray(),
                Arrays.stream(intensities).mapToInt(Math::toIntExact).toArray(),
                probabilities)));
    }
}
