/**
 * Rewrites a program so that the engine can turn its frames into plain data: see {@code idem.engine.frames}. The reference
 * never runs the result. The check makes it even so, because that is how it knows that the code will fit the JVM's limits.
 */
package idem.verifier.suspension;
