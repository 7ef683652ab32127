package idem.oasis.model;

/**
 * One event's rows of the footprint, in the cells where the portfolio has items. The rows of a cell are next to each other.
 *
 * @param event the event's position among those that are run
 */
public record Hazard(int event, long eventId, int[] cells, int[] intensities, double[] probabilities) {
    /** {@return how many items it strikes} */
    public int items(Portfolio portfolio) {
        int items = 0;
        for (int row = 0; row < cells.length; row++) {
            items += row > 0 && cells[row] == cells[row - 1]
                    ? 0
                    : portfolio.itemsByCell().size(cells[row]);
        }
        return items;
    }
}
