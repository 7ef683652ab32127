/** What the control group agrees on: nodes, runs, and where durable blobs are. It is immutable, and knows no clock. */
package idem.cluster.ledger;
