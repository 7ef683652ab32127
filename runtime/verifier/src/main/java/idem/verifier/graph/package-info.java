/** The rules on a program's network: who may send to whom, what may travel, and who publishes what. */
package idem.verifier.graph;
