/** Compiles the kernels of {@link idem.api.Lanes} for this machine. No vector ever reaches a program. */
package idem.verifier.runtime.kernel;
