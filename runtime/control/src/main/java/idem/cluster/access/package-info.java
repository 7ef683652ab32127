/** What each role may ask of a node, and the log of who has changed what. */
package idem.cluster.access;
