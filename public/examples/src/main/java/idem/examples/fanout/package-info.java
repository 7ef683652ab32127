/** One future that reaches many holders, partly through a long chain of forwarders. */
package idem.examples.fanout;
