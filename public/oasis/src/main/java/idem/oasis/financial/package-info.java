/**
 * Oasis's financial module: policy terms and reinsurance. A programme is levels of nodes, each of which applies terms to
 * the sum of some inputs' losses. No node keeps a loss: each shares its result back among its inputs at once, so the
 * next level may group them in any way, and a node without terms costs nothing.
 */
package idem.oasis.financial;
