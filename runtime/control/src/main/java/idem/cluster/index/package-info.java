/** Each disk's own record of the runs, and of their results' names and hashes, which outlives the control group. */
package idem.cluster.index;
