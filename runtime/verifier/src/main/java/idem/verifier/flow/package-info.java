/**
 * The rules that depend on where values go: no waiting in a frame that can't be suspended, and no change to what static
 * fields lead to. Both follow values through the whole program, ignoring the order of statements.
 */
package idem.verifier.flow;
