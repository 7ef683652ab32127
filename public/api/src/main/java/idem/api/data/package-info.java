/**
 * Parallel collections. A {@link idem.api.data.Pipeline} reads tables as {@link idem.api.data.Dataset}s of records, which are
 * mapped, grouped, joined, sorted, reduced and written on all of a cluster's cores.
 *
 * <p>This package is ordinary code over objects and tasks. Idem adds it to each program that uses it, and checks it as the
 * program's own. What it computes follows from the program and the rows, and not from the cluster, the files that hold the rows,
 * or the pipeline's settings. {@code docs/internals/collections.md} explains how.
 *
 * <p>{@link idem.api.data.Json} reads and writes records as JSON.
 */
package idem.api.data;
