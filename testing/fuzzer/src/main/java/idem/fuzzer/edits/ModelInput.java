package idem.fuzzer.edits;

import idem.testkit.simulation.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Writes a model's input. Its table of nodes is the graph of objects, so an edit there may insert, remove, move or rewire one. */
final class ModelInput {
    /** What a node may do, by the letters that the model's source knows. One that is rare keeps most models from having it at all. */
    private static final String HABITS = "tTfFpsohidnwD";

    private static final String RARE_HABITS = "clLI";

    private static final String PLAIN_HABITS = "pDIwFT";

    private ModelInput() {}

    static String settings(Genes genes, boolean isPlain) {
        return "key,value\nrounds," + (2 + genes.below(5)) + "\nhub," + (isPlain ? 0 : genes.below(4)) + "\nseed,"
                + genes.number()
                + "\nscale," + genes.number() + "\ngreeting," + genes.number() + "\ndetail," + genes.below(4)
                + "\nunused," + genes.number() + "\n";
    }

    /** An edit keeps each file's size. */
    static Map<String, String> files(Genes genes) {
        var rows = new StringBuilder("key,size\n");
        for (int key = 0; key < 3; key++) {
            rows.append(key + "," + genes.number() + "\n" + (key + 3) + ",1\n" + key + ",2\n");
        }
        return Map.of(
                "rows.csv", rows.toString(),
                "data0.csv", "rate\n1." + genes.number() + "\n",
                "data1.csv", "rate\n2." + genes.number() + "5\n",
                "csv-settings.csv", "key,value\ncsv.decimal_mark:data0," + (genes.oneIn(2) ? "point" : "comma") + "\n");
    }

    /** @param terms are edited apart from the graph, since they are edited most */
    static String nodes(long seed, Genes graph, Genes terms, boolean isPlain) {
        var dice = new Dice(seed);
        String habits = isPlain ? PLAIN_HABITS : habitsOfModel(dice);
        int nodes = (int) dice.scale(isPlain ? 12 : 3, 24);
        int rootOdds = isPlain ? 2 : 4;
        List<String> rows = new ArrayList<>();
        for (int node = 0; node < nodes; node++) {
            var senders = new StringBuilder();
            for (int left = node == 0 || dice.oneIn(rootOdds) ? 0 : dice.between(1, 2); left > 0; left--) {
                senders.append(" n").append(graph.below(node));
            }
            var its = new StringBuilder(node >= nodes - 2 ? "ph" : "");
            habits.chars().filter(_ -> dice.oneIn(isPlain ? 6 : 3)).forEach(habit -> its.append((char) habit));
            String another = String.valueOf(habits.charAt(dice.between(0, habits.length() - 1)));
            its.append(graph.maybe(another));
            String row = "n" + node + "," + graph.below(ModelCode.KINDS) + "," + terms.number() + "," + terms.number()
                    + "," + its + "," + senders;
            boolean isMoved = graph.oneIn(12);
            if (!graph.isLeftOut(6)) {
                rows.add(row);
                if (isMoved && rows.size() > 1) {
                    Collections.swap(rows, rows.size() - 1, rows.size() - 2);
                }
            }
        }
        return "name,kind,term,oracle,habits,senders\n" + String.join("\n", rows) + "\n";
    }

    private static String habitsOfModel(Dice dice) {
        var habits = new StringBuilder("p");
        HABITS.chars().filter(_ -> !dice.oneIn(3)).forEach(habit -> habits.append((char) habit));
        RARE_HABITS.chars().filter(_ -> dice.oneIn(8)).forEach(habit -> habits.append((char) habit));
        return habits.toString();
    }
}
