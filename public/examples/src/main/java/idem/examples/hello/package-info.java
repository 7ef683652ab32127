/** The smallest program: one call, one future, one result. */
package idem.examples.hello;
