/** A node's files: its data folder, that folder's format, and the notes that the node keeps elsewhere. */
package idem.cluster.node.disk;
