/** The side of the API that executors implement. The check refuses a program that uses this package. */
package idem.api.spi;
