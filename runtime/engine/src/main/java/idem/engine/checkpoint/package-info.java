/** How a checkpoint is stored: as a few layers, each of which holds only what changed, in blobs that shards may share. */
package idem.engine.checkpoint;
