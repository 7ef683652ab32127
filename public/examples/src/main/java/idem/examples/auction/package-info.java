/** Thousands of short rounds, in each of which hundreds of senders have almost nothing to say. */
package idem.examples.auction;
