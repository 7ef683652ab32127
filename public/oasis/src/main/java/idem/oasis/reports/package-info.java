/** Adds losses up by summary, and writes the tables of the Open Results Data standard (ORD) and the other results. */
package idem.oasis.reports;
