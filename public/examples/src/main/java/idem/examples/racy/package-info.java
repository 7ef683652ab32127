/** A program that the check refuses. */
package idem.examples.racy;
