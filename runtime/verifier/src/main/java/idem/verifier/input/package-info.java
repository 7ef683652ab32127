/** The bytes of a run's input, as the process that checks the program reads them: by range, and the same at every read. */
package idem.verifier.input;
