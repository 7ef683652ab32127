package idem.oasis.financial;

/**
 * The nodes of one level that have terms, numbered from 0.
 *
 * @param nodeOf each input's node, or -1 if this level leaves it alone
 * @param layers how many layers each node's losses have
 * @param firstTerms where each node's begin in {@code terms}: one for each layer, or one across them all
 * @param terms positions in the programme's list
 * @param values each node's insured value, where its terms need that
 */
public record Level(int[] nodeOf, int[] layers, int[] firstTerms, int[] terms, double[] values) {}
