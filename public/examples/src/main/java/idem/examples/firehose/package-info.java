/** A producer that never waits, which only flow control and the collection of futures keep within memory. */
package idem.examples.firehose;
