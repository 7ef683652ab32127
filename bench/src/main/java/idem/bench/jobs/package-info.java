/** Named workloads, their inputs, and their right answers. */
package idem.bench.jobs;
