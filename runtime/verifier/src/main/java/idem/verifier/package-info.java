/**
 * The determinism check. {@link idem.verifier.Verifier} is the one door through which a program reaches an executor: it
 * checks and rewrites the code, runs the wiring, and checks the graph that results.
 */
package idem.verifier;
