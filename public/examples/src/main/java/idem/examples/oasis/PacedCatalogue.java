package idem.examples.oasis;

import idem.api.Future;
import java.util.ArrayList;
import java.util.List;

/** Stays at most two batches ahead of the reports, which bounds the losses in flight however many events there are. */
final class PacedCatalogue implements Catalogue {
    private final List<Cell> cells;
    private final List<Report> reports;

    PacedCatalogue(List<Cell> cells, List<Report> reports) {
        this.cells = cells;
        this.reports = reports;
    }

    @Override
    public void release(int batches) {
        List<Future<Integer>> earlier = List.of();
        for (int batch = 0; batch < batches; batch++) {
            for (Cell cell : cells) {
                cell.strike(batch);
            }
            List<Future<Integer>> latest = new ArrayList<>();
            for (Report report : reports) {
                latest.add(report.reach(batch));
            }
            for (Future<Integer> reached : earlier) {
                reached.get();
            }
            earlier = latest;
        }
        for (Report report : reports) {
            report.publish(batches - 1);
        }
    }
}
