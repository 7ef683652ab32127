/** Decides, from bytecode alone, whether everything that a program can reach is deterministic. */
package idem.verifier.code;
