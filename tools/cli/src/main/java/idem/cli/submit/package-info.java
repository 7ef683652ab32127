/** The subcommands that give a run to a cluster and follow it to its end. */
package idem.cli.submit;
