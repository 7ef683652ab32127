/**
 * Exact access to objects' fields, for copying and saving state without losing anything that a program could observe:
 * a table's layout, an iterator's position, what a lambda captured.
 */
package idem.verifier.heap;
