/** The side of the API that executors implement, and that the parallel collections build on. The check refuses a program that uses this package. */
package idem.api.spi;
