/** Divide and conquer with children, in which every request returns a value. */
package idem.examples.tree;
