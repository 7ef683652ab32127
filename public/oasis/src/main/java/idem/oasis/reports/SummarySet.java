package idem.oasis.reports;

import idem.api.InvalidInputException;
import idem.oasis.model.Items;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Numbering;
import idem.oasis.tables.Rows;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One way of grouping the losses of one stage.
 *
 * @param stage 0 for the items' ground-up losses, and n for the outputs of the nth stage after them
 * @param summaryOf each item's or output's summary, numbered from 0
 * @param riskOf each one's pair of building and summary, numbered from 0; empty if the buildings are not known
 * @param isCeded whether it is of what all steps of reinsurance take, rather than of what the last, which is its stage, leaves
 */
public record SummarySet(int stage, int[] summaryOf, int[] summaryIds, int[] riskOf, boolean isCeded) {
    private record Risk(int summary, long location, long building) {}

    /** {@return the set with one summary of everything} */
    public static SummarySet whole(int stage, int rows) {
        return new SummarySet(stage, new int[rows], new int[] {1}, new int[0], false);
    }

    /** Reads one set from a table such as {@code gulsummaryxref}, for the items or outputs with these ids. */
    public static SummarySet read(Folder folder, String table, int setId, int stage, long[] ids) {
        Rows rows = folder.open(table, "summary_id", "output:i summary_id:i summaryset_id:i");
        String column = rows.either(rows.either("output", "output_id"), "item_id");
        Map<Long, Integer> positions = Items.positions(ids);
        Numbering<Integer> summaries = new Numbering<>();
        int[] summaryOf = unset(ids.length);
        while (rows.next()) {
            if (rows.longInteger("summaryset_id") == setId) {
                int row = rows.lookUp(positions, column, stage == 0 ? "items.csv" : "fm_xref.csv");
                if (summaryOf[row] >= 0) {
                    throw rows.mustBe(column, "unique in its summary set");
                }
                summaryOf[row] = summaries.add(rows.integer("summary_id", 1, Integer.MAX_VALUE));
            }
        }
        requireAll(summaryOf, ids, rows.file(), "summaryset_id " + setId + " and " + column);
        return new SummarySet(
                stage,
                summaryOf,
                IntStream.range(0, summaries.size()).map(summaries::key).toArray(),
                new int[0],
                false);
    }

    /** {@return this set, with the buildings that a table such as {@code gul_summary_map} gives} */
    public SummarySet withRisks(Rows rows, long[] ids) {
        String column = stage == 0 ? "item_id" : "output_id";
        Map<Long, Integer> positions = Items.positions(ids);
        Numbering<Risk> risks = new Numbering<>();
        int[] riskOf = unset(ids.length);
        while (rows.next()) {
            int row = rows.lookUp(positions, column, stage == 0 ? "items.csv" : "fm_xref.csv");
            long building = rows.has("building_id") ? rows.longInteger("building_id") : 1;
            int risk = risks.add(new Risk(summaryOf[row], rows.longInteger("loc_id"), building));
            if (riskOf[row] >= 0 && riskOf[row] != risk) {
                throw rows.mustBe(column, "in one building");
            }
            riskOf[row] = risk;
        }
        requireAll(riskOf, ids, rows.file(), column);
        return new SummarySet(stage, summaryOf, summaryIds, riskOf, isCeded);
    }

    public SummarySet ofCededLosses() {
        return new SummarySet(stage, summaryOf, summaryIds, riskOf, true);
    }

    private static int[] unset(int length) {
        int[] numbers = new int[length];
        Arrays.fill(numbers, -1);
        return numbers;
    }

    private static void requireAll(int[] numbers, long[] ids, String file, String column) {
        for (int row = 0; row < ids.length; row++) {
            if (numbers[row] < 0) {
                throw new InvalidInputException(file, "has no row with " + column + " " + ids[row]);
            }
        }
    }
}
