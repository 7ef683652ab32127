/** The subcommands that show or manage the runs that a cluster has. */
package idem.cli.runs;
