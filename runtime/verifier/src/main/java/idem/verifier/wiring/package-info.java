/** Runs a program's wiring, and records the objects, references and requests that it makes. */
package idem.verifier.wiring;
