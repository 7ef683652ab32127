/** Which of a node's shards gets a worker next, and for what. Nothing here can change a run's results. */
package idem.engine.scheduling;
