/** What the check says when it refuses a program. */
package idem.verifier.refusal;
