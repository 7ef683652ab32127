package idem.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A made-up model of 300 events over ten cells, and a portfolio of 60 items under two levels of terms. */
final class OasisInput {
    private static final int EVENTS = 300;
    private static final int CELLS = 10;
    private static final int ITEMS = 60;
    private static final int YEARS = 50;

    private final Path folder;

    private OasisInput(Path folder) {
        this.folder = folder;
    }

    static Path write(Path folder) throws IOException {
        OasisInput input = new OasisInput(folder);
        input.table("settings", "key,value", 1, _ -> "years," + YEARS);
        input.model();
        input.portfolio();
        return folder;
    }

    private void model() throws IOException {
        table("model/events", "event_id", EVENTS, n -> "" + n);
        table("model/occurrence", "event_id,period_no", EVENTS, n -> n + "," + (1 + n * 7 % YEARS));
        table("model/returnperiods", "return_period", 3, n -> "" + YEARS / n);
        table("model/damage_bin_dict", "bin_index,interpolation", 4, n -> n + "," + n / 4.0);
        table(
                "model/vulnerability",
                "vulnerability_id,intensity_bin_id,damage_bin_id,probability",
                3,
                n -> "1," + n + "," + n + ",0.75\n1," + n + "," + (n + 1) + ",0.25");
        table(
                "model/footprint",
                "event_id,areaperil_id,intensity_bin_id,probability",
                EVENTS,
                n -> n + "," + (1 + n % CELLS) + "," + (1 + n % 3) + ",1");
    }

    private void portfolio() throws IOException {
        table("portfolio/coverages", "coverage_id,tiv", ITEMS, n -> n + "," + 1_000 * n);
        table(
                "portfolio/items",
                "item_id,coverage_id,areaperil_id,vulnerability_id",
                ITEMS,
                n -> n + "," + n + "," + (1 + n % CELLS) + ",1");
        table(
                "portfolio/fm_programme",
                "from_agg_id,level_id,to_agg_id",
                ITEMS,
                n -> n + ",1," + n + "\n" + n + ",2,1");
        table(
                "portfolio/fm_policytc",
                "level_id,agg_id,layer_id,profile_id",
                ITEMS + 1,
                n -> n <= ITEMS ? "1," + n + ",1,1" : "2,1,1,2");
        table(
                "portfolio/fm_profile",
                "profile_id,calcrule_id,deductible1,attachment1,limit1,share1",
                2,
                n -> n == 1 ? "1,12,300,0,0,0" : "2,2,0,5000,80000,0.4");
    }

    /** Rows are numbered from 1. */
    private void table(String name, String header, int rows, IntFunction<String> row) throws IOException {
        Path file = folder.resolve(name + ".csv");
        Files.createDirectories(file.getParent());
        Files.write(
                file,
                Stream.concat(Stream.of(header), IntStream.rangeClosed(1, rows).mapToObj(row))
                        .toList());
    }
}
