/** Fetches a run's results into a folder or a bucket. */
package idem.cli.results;
