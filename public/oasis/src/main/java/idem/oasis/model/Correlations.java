package idem.oasis.model;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/**
 * What {@code correlations.csv} says of each item. Without that table, or with an empty one, nothing is correlated but
 * the items of one group, and all items share one draw of the hazard.
 *
 * @param sources the item whose damage drives each item's, or -1
 */
record Correlations(
        String file, long[] perilIds, double[] damage, long[] hazardGroupIds, double[] hazard, int[] sources) {
    private static final String LAYOUT = "item_id:i peril_correlation_group:i damage_correlation_value:f"
            + " hazard_group_id:u hazard_correlation_value:f source_item_id:i";

    static Correlations none(String file, int count) {
        int[] sources = new int[count];
        Arrays.fill(sources, -1);
        return new Correlations(file, new long[count], new double[count], new long[count], new double[count], sources);
    }

    static Correlations read(Folder folder, String table, Items items) {
        Rows rows = folder.open(table, "item_id", LAYOUT);
        Correlations all = none(rows.file(), items.size());
        Map<Long, Integer> positions = Items.positions(items.ids());
        BitSet seen = new BitSet();
        while (rows.next()) {
            int item = rows.lookUp(positions, "item_id", "items.csv");
            if (seen.get(item)) {
                throw rows.mustBe("item_id", "unique");
            }
            seen.set(item);
            all.perilIds[item] = rows.longInteger("peril_correlation_group");
            all.damage[item] = rows.number("damage_correlation_value", 1);
            all.hazardGroupIds[item] = rows.longInteger("hazard_group_id");
            all.hazard[item] = rows.number("hazard_correlation_value", 1);
            if (rows.has("source_item_id") && rows.longInteger("source_item_id") != 0) {
                all.sources[item] = rows.lookUp(positions, "source_item_id", "items.csv");
                if (items.cellIds()[all.sources[item]] != items.cellIds()[item]) {
                    throw rows.mustBe("source_item_id", "an item with the same areaperil_id");
                }
            }
        }
        if (!seen.isEmpty() && seen.nextClearBit(0) < items.size()) {
            throw new InvalidInputException(
                    rows.file(), "has no row with item_id " + items.ids()[seen.nextClearBit(0)]);
        }
        return all;
    }
}
