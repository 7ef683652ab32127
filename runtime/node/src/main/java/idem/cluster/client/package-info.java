/** How a program outside the cluster submits runs, follows them and fetches their results. */
package idem.cluster.client;
