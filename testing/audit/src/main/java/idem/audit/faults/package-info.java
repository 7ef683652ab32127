/** Faults and intrusions, inflicted on node processes on this machine. */
package idem.audit.faults;
