/** A large matrix in bands of rows, each of which sends every other a block in every round. */
package idem.examples.transpose;
