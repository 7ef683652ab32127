package idem.oasis.model;

import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A range of damage, within which the probability changes linearly so as to have the given mean.
 *
 * @param id as in the tables
 */
public record DamageBin(int id, double from, double to, double mean, Unit unit) {
    /** What damage is measured in. */
    public enum Unit {
        RATIO,
        AMOUNT,
        DAYS;

        private static final double DAYS_IN_A_YEAR = 365;

        /** {@return what one unit of damage costs a coverage of this value} */
        public double cost(double value) {
            return this == RATIO ? value : this == DAYS ? value / DAYS_IN_A_YEAR : value > 0 ? 1 : 0;
        }
    }

    /** Reads the bins by ascending id. The first is always that of no damage, which is added if the model lacks it. */
    static List<DamageBin> read(Folder folder, String table, boolean sampled) {
        Map<Long, DamageBin> bins = new TreeMap<>();
        Rows rows = folder.open(table, "bin_index", "bin_index:i bin_from:f bin_to:f interpolation:f damage_type:i")
                .filled();
        while (rows.next()) {
            int type = rows.has("damage_type") ? rows.integer("damage_type", 0, 3) : 0;
            boolean ranged = sampled || rows.has("bin_to");
            double most = type == 1 || (type == 0 && !ranged) ? 1 : Items.MAX_VALUE;
            double to = rows.number(ranged ? "bin_to" : "interpolation", most);
            double mean = rows.number("interpolation", type == 0 && to <= 1 ? 1 : most);
            double from = sampled ? rows.number("bin_from", most) : mean;
            if (sampled && (mean < from || mean > to)) {
                throw rows.mustBe("interpolation", "from bin_from to bin_to");
            }
            Unit unit = type == 3 ? Unit.DAYS : type == 2 || to > 1 ? Unit.AMOUNT : Unit.RATIO;
            rows.define(
                    bins,
                    "bin_index",
                    new DamageBin(rows.integer("bin_index", 0, Integer.MAX_VALUE), from, to, mean, unit));
        }
        List<DamageBin> ordered = new ArrayList<>(bins.values());
        if (ordered.getFirst().to > 0 || ordered.getFirst().mean > 0) {
            ordered.addFirst(new DamageBin(-1, 0, 0, 0, Unit.RATIO));
        }
        return ordered;
    }
}
