/** Splits a loop into scalar and vector stages, and estimates whether that pays. */
package idem.verifier.vectorizer.plan;
