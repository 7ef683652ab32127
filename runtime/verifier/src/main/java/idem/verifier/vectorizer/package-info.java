/**
 * The loop compiler, which runs a loop's iterations in the lanes of vectors and gives the bits that the loop would.
 *
 * <p>When a program is checked, {@code trace} turns each loop into a graph ({@code ir}), which goes into its class as a
 * constant. When a loop is hot in a node, {@code plan} splits that graph into stages, {@code x86} compiles those that run in
 * vectors, and {@code driver} the rest.
 */
package idem.verifier.vectorizer;
