package idem.oasis.financial;

import idem.oasis.model.Items;
import idem.oasis.tables.Groups;
import java.util.List;

/**
 * Nodes that each feed one above, with several layers only at the top, and no terms that look back at those below. Their
 * total can then be had without sharing anything back. Each node adds up its inputs in their order, which fixes the rounding.
 *
 * @param tiers from the bottom up
 */
public record Tree(List<Tier> tiers, List<Terms> terms) {
    /**
     * One level.
     *
     * @param nodeOf the node that each item, or each node of the level below, feeds
     * @param layers the positions of each node's terms, of which a node that only adds up has none
     * @param values each node's insured value
     */
    public record Tier(int[] nodeOf, Groups layers, double[] values) {}

    /** {@return the tree that adds up each coverage's items, and then the coverages} */
    public static Tree ofCoverages(Items items) {
        int count = items.coverages()[items.size() - 1] + 1;
        Groups noTerms = new Groups(new int[count + 1], new int[0]);
        return new Tree(List.of(new Tier(items.coverages(), noTerms, new double[count])), List.of());
    }
}
