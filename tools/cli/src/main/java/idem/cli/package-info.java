/** The {@code idem} command's entry points. Each subcommand is one class, in the package for its job. */
package idem.cli;
