/** Finds Oasis's tables in a run's input, and reads each through one cursor, whether it is CSV or binary. */
package idem.oasis.tables;
