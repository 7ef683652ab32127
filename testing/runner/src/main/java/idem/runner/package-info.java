/**
 * Runs each test class in a JVM of its own, as many at once as the machine allows. {@link idem.runner.Runner} is the
 * command, and {@code Scheduler} decides what runs where. journal/tests-side-by-side.md says why Maven does not do this.
 */
package idem.runner;
