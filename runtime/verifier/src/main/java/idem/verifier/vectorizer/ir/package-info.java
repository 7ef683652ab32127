/** One iteration of a loop as a graph of operations, in which branches have become selections. */
package idem.verifier.vectorizer.ir;
