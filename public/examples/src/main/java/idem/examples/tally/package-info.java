/** An aggregator with many uneven senders and a large state. */
package idem.examples.tally;
