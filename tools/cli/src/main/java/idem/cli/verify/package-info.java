/** The subcommands that sign a manifest, or compare one with a repeat of its run. */
package idem.cli.verify;
