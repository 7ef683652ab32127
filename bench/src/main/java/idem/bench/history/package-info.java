/** What clients sent and got back during a run, and what that says about the promises. It touches no cluster. */
package idem.bench.history;
