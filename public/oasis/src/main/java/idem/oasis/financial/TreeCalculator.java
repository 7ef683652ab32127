package idem.oasis.financial;

import idem.oasis.model.Losses;
import idem.oasis.tables.Groups;
import java.util.BitSet;

/** Works out the total that a tree pays, as its one output. */
public final class TreeCalculator implements Stage {
    private final Tree tree;
    private final Losses inputs;
    private final Losses outputs;
    private final Balance balance = new Balance();

    /** By tier: each node's sum so far, and which nodes have one. */
    private final double[][] sums;

    private final BitSet[] reached;

    public TreeCalculator(Tree tree, Losses inputs) {
        this.tree = tree;
        this.inputs = inputs;
        outputs = new Losses(inputs.width);
        sums = new double[tree.tiers().size()][];
        reached = new BitSet[sums.length];
        for (int tier = 0; tier < sums.length; tier++) {
            sums[tier] = new double[tree.tiers().get(tier).values().length];
            reached[tier] = new BitSet();
        }
    }

    @Override
    public Losses outputs() {
        return outputs;
    }

    @Override
    public void begin() {
        outputs.resize(1);
    }

    @Override
    public void compute(int columns) {
        for (int column = 0; column < columns; column++) {
            outputs.values()[column] = total(column);
        }
    }

    private double total(int column) {
        for (int row = 0; row < inputs.rows(); row++) {
            feed(0, inputs.ids()[row], inputs.values()[row * inputs.width + column]);
        }
        double total = 0;
        for (int tier = 0; tier < sums.length; tier++) {
            for (int node = reached[tier].nextSetBit(0); node >= 0; node = reached[tier].nextSetBit(node + 1)) {
                double paid = pay(tree.tiers().get(tier), node, sums[tier][node]);
                sums[tier][node] = 0;
                if (tier + 1 < sums.length) {
                    feed(tier + 1, node, paid);
                } else {
                    total += paid;
                }
            }
            reached[tier].clear();
        }
        return total;
    }

    private void feed(int tier, int source, double loss) {
        int node = tree.tiers().get(tier).nodeOf()[source];
        sums[tier][node] += loss;
        reached[tier].set(node);
    }

    private double pay(Tree.Tier tier, int node, double loss) {
        Groups layers = tier.layers();
        double paid = layers.size(node) == 0 ? loss : 0;
        for (int layer = layers.starts()[node]; layer < layers.starts()[node + 1]; layer++) {
            balance.set(loss, 0, 0, 0);
            tree.terms().get(layers.members()[layer]).apply(balance, tier.values()[node]);
            paid += balance.loss;
        }
        return paid;
    }
}
