package idem.oasis.financial;

import idem.oasis.model.Losses;
import idem.oasis.tables.Groups;
import idem.oasis.tables.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs a programme on one event after another. It visits only the nodes that an event's losses reach. */
public final class Calculator implements Stage {
    /** The nodes of one level that the event reaches, and the struck inputs of each. */
    private record Reached(int[] nodes, Groups inputs) {}

    private final Programme programme;
    private final Losses inputs;
    private final Losses outputs;
    private final Sheet sheet;
    private final NodeCalculator nodes;
    private final Slots slots;
    private final List<Reached> reached = new ArrayList<>();

    /** Takes the losses that the stage before fills. */
    public Calculator(Programme programme, Losses inputs) {
        this.programme = programme;
        this.inputs = inputs;
        sheet = new Sheet(inputs.width);
        outputs = programme.net() ? new Losses(inputs.width) : sheet.losses;
        boolean balances = false;
        for (Terms terms : programme.terms()) {
            balances |= terms.needsBalance();
        }
        nodes = balances
                ? new BalanceCalculator(
                        sheet,
                        programme.terms(),
                        Arrays.stream(programme.layers()).max().orElse(1))
                : new ScalingCalculator(sheet, programme.terms());
        slots = new Slots(programme.layers().length);
    }

    @Override
    public Losses outputs() {
        return outputs;
    }

    /** {@return what a step of reinsurance has taken of an input, in a column that has been computed} Its outputs have the same rows. */
    public double ceded(int input, int column) {
        double sum = 0;
        for (int layer = 0; layer < sheet.layers(input); layer++) {
            sum += sheet.losses.values()[sheet.at(input, layer) + column];
        }
        return sum;
    }

    @Override
    public void begin() {
        sheet.begin(inputs, programme.layers());
        reached.clear();
        for (Level level : programme.levels()) {
            reached.add(reach(level.nodeOf()));
        }
        if (programme.byGroundUp()) {
            reached.add(reach(programme.rootOf()));
        }
        if (programme.net()) {
            outputs.resize(inputs.rows());
        }
        int[] firstOutput = programme.firstOutput();
        int row = 0;
        for (int input = 0; input < inputs.rows(); input++) {
            int id = inputs.ids()[input];
            for (int output = firstOutput[id]; output < firstOutput[id + 1]; output++) {
                outputs.ids()[row++] = output;
            }
        }
    }

    @Override
    public void compute(int columns) {
        sheet.load(inputs, columns);
        nodes.reset();
        for (int i = 0; i < programme.levels().size(); i++) {
            Level level = programme.levels().get(i);
            int[] ids = reached.get(i).nodes();
            Groups members = reached.get(i).inputs();
            for (int node = 0; node < ids.length; node++) {
                nodes.apply(
                        level,
                        ids[node],
                        members.members(),
                        members.starts()[node],
                        members.starts()[node + 1],
                        columns);
            }
        }
        double[] values = sheet.losses.values();
        for (int input = 0; input < inputs.rows(); input++) {
            for (int layer = sheet.split[input]; layer < sheet.layers(input); layer++) {
                System.arraycopy(values, sheet.at(input, 0), values, sheet.at(input, layer), columns);
            }
        }
        if (programme.byGroundUp()) {
            Groups roots = reached.getLast().inputs();
            for (int root = 0; root < roots.starts().length - 1; root++) {
                shareByInputs(roots.members(), roots.starts()[root], roots.starts()[root + 1], columns);
            }
        }
        if (programme.net()) {
            subtractLayers(columns);
        }
    }

    private Reached reach(int[] nodeOf) {
        slots.clear();
        int[] slotOf = new int[inputs.rows()];
        for (int input = 0; input < slotOf.length; input++) {
            int node = nodeOf[inputs.ids()[input]];
            slotOf[input] = node < 0 ? -1 : slots.add(node);
        }
        int[] ids = new int[slots.size()];
        for (int slot = 0; slot < ids.length; slot++) {
            ids[slot] = slots.thing(slot);
        }
        return new Reached(ids, Groups.of(slotOf, slotOf.length, ids.length));
    }

    private void shareByInputs(int[] members, int start, int end, int columns) {
        double[] values = sheet.losses.values();
        double[] given = inputs.values();
        for (int layer = 0; layer < sheet.layers(members[start]); layer++) {
            double[] paid = new double[columns];
            double[] whole = new double[columns];
            for (int member = start; member < end; member++) {
                for (int column = 0; column < columns; column++) {
                    paid[column] += values[sheet.at(members[member], layer) + column];
                    whole[column] += given[members[member] * inputs.width + column];
                }
            }
            for (int member = start; member < end; member++) {
                for (int column = 0; column < columns; column++) {
                    double own = given[members[member] * inputs.width + column];
                    values[sheet.at(members[member], layer) + column] =
                            own > 0 ? paid[column] * own / whole[column] : 0;
                }
            }
        }
    }

    private void subtractLayers(int columns) {
        double[] ceded = sheet.losses.values();
        double[] left = outputs.values();
        for (int input = 0; input < inputs.rows(); input++) {
            int at = input * inputs.width;
            System.arraycopy(inputs.values(), at, left, at, columns);
            for (int layer = 0; layer < sheet.layers(input); layer++) {
                int from = sheet.at(input, layer);
                for (int column = 0; column < columns; column++) {
                    left[at + column] = Math.max(0, left[at + column] - ceded[from + column]);
                }
            }
        }
    }
}
