/** Keeps remembered tasks on a node's disk, for {@link idem.engine.reuse}. They have one copy, and are never synced, repaired or archived. */
package idem.cluster.cache;
