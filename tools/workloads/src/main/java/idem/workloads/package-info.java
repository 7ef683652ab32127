/**
 * Inputs for the main job, and its answers from a plain loop, for tests and benchmarks to compare with. This module
 * depends on no other, so that it judges them from outside.
 */
package idem.workloads;
