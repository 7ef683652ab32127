/** Compiles a vector stage to AVX2 or AVX-512 machine code, which owes nothing to the JIT and needs no warming up. */
package idem.verifier.vectorizer.x86;
