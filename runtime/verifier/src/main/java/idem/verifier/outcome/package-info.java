/** How a run ended, in the form in which both executors report it. {@code docs/receipt.md} defines the hashes. */
package idem.verifier.outcome;
