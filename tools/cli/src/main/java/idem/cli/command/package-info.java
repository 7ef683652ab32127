/** What every subcommand shares: its streams, its errors and exit codes, and its temporary work. */
package idem.cli.command;
