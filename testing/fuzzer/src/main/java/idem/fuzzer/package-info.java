/**
 * Runs random programs, called mazes, under faults, and compares each run with the reference's. {@link idem.fuzzer.Fuzzer}
 * is the command, and {@code Mode} lists what a maze can run on. See docs/fuzzing.md.
 */
package idem.fuzzer;
