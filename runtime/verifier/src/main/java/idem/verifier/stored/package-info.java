/** Marks the records that outlive a build. It is here because outcomes are among them; the engine has the codec. */
package idem.verifier.stored;
