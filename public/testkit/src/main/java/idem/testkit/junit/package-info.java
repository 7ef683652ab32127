/** Tests a program from JUnit: see {@link idem.testkit.junit.SimulatedTest}. */
package idem.testkit.junit;
