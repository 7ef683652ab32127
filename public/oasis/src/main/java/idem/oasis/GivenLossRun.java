package idem.oasis;

import idem.api.Publisher;
import idem.api.Wiring;
import idem.oasis.financial.Calculator;
import idem.oasis.financial.Programme;
import idem.oasis.model.Items;
import idem.oasis.model.Losses;
import idem.oasis.reports.CsvResult;
import idem.oasis.reports.ResultTable;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Policy terms and reinsurance alone, on the ground-up losses in {@code input/guls.csv}. It is Oasis's "exposure run". */
public final class GivenLossRun {
    static final String LOSSES = "input/guls";

    private static final String TRIAL = "loss_factor_idx";

    /** Publishes the insured losses, and those net of any reinsurance. */
    public interface Adjuster {
        void run();
    }

    private record Trial(long eventId, long number) {}

    private GivenLossRun() {}

    static void wire(Wiring wiring, Folder folder, String harmless) {
        Options options = new Options(wiring.input(), List.of(Options.POLICY_RULE), new ShownOptions());
        Items items = Items.read(folder, ModelRun.PORTFOLIO, false, _ -> true);
        List<Programme> programmes = Programme.policies(
                        folder, ModelRun.PORTFOLIO, items, true, options.allocatesByGroundUp())
                .withReinsurance(folder, Reinsurance.directories(folder));
        Map<Long, Integer> positions = Items.positions(items.ids());
        Map<Trial, Map<Integer, Double>> trials = new LinkedHashMap<>();
        Rows rows = folder.openHeaded(LOSSES, "event_id").filled();
        boolean numbered = rows.has(TRIAL);
        while (rows.next()) {
            Trial trial = new Trial(rows.longInteger("event_id"), numbered ? rows.longInteger(TRIAL) : 0);
            int item = rows.lookUp(positions, "item_id", "items.csv");
            if (trials.computeIfAbsent(trial, _ -> new TreeMap<>()).put(item, rows.number("loss", Items.MAX_VALUE))
                    != null) {
                throw rows.mustBe("item_id", "unique for its event_id" + (numbered ? " and " + TRIAL : ""));
            }
        }
        folder.refuseUnread(harmless);
        options.report();
        Adjuster adjuster = new Trials(programmes, trials, numbered, wiring.publisher("ils.csv", "rils.csv"));
        wiring.create("adjuster", Adjuster.class, adjuster).run();
    }

    private record Trials(
            List<Programme> programmes, Map<Trial, Map<Integer, Double>> trials, boolean numbered, Publisher results)
            implements Adjuster {
        @Override
        public void run() {
            Losses given = new Losses(1);
            List<Calculator> calculators = new ArrayList<>();
            for (Programme programme : programmes) {
                calculators.add(new Calculator(
                        programme,
                        calculators.isEmpty() ? given : calculators.getLast().outputs()));
            }
            String header = "event_id,output_id,loss" + (numbered ? "," + TRIAL : "");
            ResultTable insured = new CsvResult(header);
            ResultTable net = new CsvResult(header);
            for (Map.Entry<Trial, Map<Integer, Double>> trial : trials.entrySet()) {
                given.resize(trial.getValue().size());
                int row = 0;
                for (Map.Entry<Integer, Double> loss : trial.getValue().entrySet()) {
                    given.ids()[row] = loss.getKey();
                    given.values()[row++] = loss.getValue();
                }
                for (Calculator calculator : calculators) {
                    calculator.begin();
                    calculator.compute(1);
                }
                write(
                        insured,
                        trial.getKey(),
                        programmes.getFirst(),
                        calculators.getFirst().outputs());
                write(
                        net,
                        trial.getKey(),
                        programmes.getLast(),
                        calculators.getLast().outputs());
            }
            results.publish("ils.csv", insured.bytes());
            if (programmes.size() > 1) {
                results.publish("rils.csv", net.bytes());
            }
        }

        private void write(ResultTable table, Trial trial, Programme programme, Losses losses) {
            Map<Long, Double> byOutput = new TreeMap<>();
            for (int row = 0; row < losses.rows(); row++) {
                if (losses.values()[row] > 0) {
                    byOutput.put(programme.outputIds()[losses.ids()[row]], losses.values()[row]);
                }
            }
            for (Map.Entry<Long, Double> output : byOutput.entrySet()) {
                table.whole(trial.eventId()).whole(output.getKey()).decimal(output.getValue(), 2);
                if (numbered) {
                    table.whole(trial.number());
                }
                table.endRow();
            }
        }
    }
}
