/** Large arrays that are returned as futures, each of which many objects read. */
package idem.examples.scenarios;
