/** Puts what the commands have found into words, tables and JSON: of nodes, of runs, of how they ended, and of refusals. */
package idem.cli.report;
