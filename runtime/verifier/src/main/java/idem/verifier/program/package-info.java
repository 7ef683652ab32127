/** A program that has passed the check, as the executors receive it. */
package idem.verifier.program;
