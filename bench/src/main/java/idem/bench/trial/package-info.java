/** One run on a local cluster: submitted as a user would, watched, measured and recorded. */
package idem.bench.trial;
