/** What clients sent and got back, and the checker that reads it. */
package idem.audit.record;
