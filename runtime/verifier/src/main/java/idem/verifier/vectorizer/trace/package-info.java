/** Runs one iteration of a loop's bytecode on symbols, into every method that it calls, and so makes its graph. */
package idem.verifier.vectorizer.trace;
