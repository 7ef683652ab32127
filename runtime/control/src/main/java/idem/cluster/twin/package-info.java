/** Confirming a run by a twin: a second run of its program, on other machines and under another compiler. */
package idem.cluster.twin;
