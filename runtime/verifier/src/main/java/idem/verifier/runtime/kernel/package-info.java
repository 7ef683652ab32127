/** What a program's vectorized loops call as they run. */
package idem.verifier.runtime.kernel;
