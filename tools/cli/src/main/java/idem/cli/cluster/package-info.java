/** The subcommands that make, start, change and recover a cluster and its nodes. */
package idem.cli.cluster;
