/** How a subcommand finds a cluster and one of its runs, and what it checks before it trusts them. */
package idem.cli.connection;
