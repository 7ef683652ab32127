/** The {@code idem} command: one class for each subcommand, and the options and error reporting that they share. */
package idem.cli;
