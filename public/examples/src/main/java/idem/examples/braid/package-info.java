/**
 * A different program for every seed, which merges many streams of small requests and computes nothing useful.
 *
 * <p>Where a tangle passes records among a few objects, a braid sends numbers and futures in bulk. Its seed decides how
 * many senders there are, how quiet, how far apart their keys lie, and how often a receiver waits, calls itself, runs out
 * of credit or fails in the middle of them.
 */
package idem.examples.braid;
