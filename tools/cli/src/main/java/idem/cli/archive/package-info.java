/** Keeps runs outside the cluster, in a folder or an S3 bucket. Only clients touch it, so no node has its keys. */
package idem.cli.archive;
