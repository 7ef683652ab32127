/** The clients that keep a cluster busy, and write down all that it tells them. */
package idem.audit.clients;
