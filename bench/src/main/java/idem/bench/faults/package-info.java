/** Faults inflicted on real node processes, and the schedules that choose them. */
package idem.bench.faults;
