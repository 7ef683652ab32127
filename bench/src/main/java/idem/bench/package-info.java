/** The commands of {@code bench/run}. */
package idem.bench;
