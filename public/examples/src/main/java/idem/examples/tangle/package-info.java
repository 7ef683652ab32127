/**
 * A different program for every seed, which uses all that the API offers and computes nothing useful.
 *
 * <p><em>Players</em> work in rounds: each sends its requests of a round, and then serves those of the others. Every
 * other object only reacts. An object waits only for futures of earlier rounds, so a tangle runs to its end unless its
 * seed makes it troubled. What an object does next depends on a hash of all that it has seen, so one request that is
 * lost, repeated or out of order changes everything after it.
 */
package idem.examples.tangle;
