/** Loads a program and its input, and has the subcommands that make, check or run one without a cluster. */
package idem.cli.program;
