/** Random programs with random edits, each run with what the runs before it have left, and compared with the reference. */
package idem.fuzzer.edits;
