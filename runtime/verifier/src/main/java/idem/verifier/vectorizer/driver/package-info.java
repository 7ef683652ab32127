/** Writes the bytecode of a kernel, which checks its assumptions, runs its scalar stages, and calls its vector stages. */
package idem.verifier.vectorizer.driver;
