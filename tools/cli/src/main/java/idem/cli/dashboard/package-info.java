/**
 * A read-only web page and Prometheus metrics. They are served by a client, on loopback, so that nodes need no second
 * port, no second kind of credentials, and no web server in their heaps.
 */
package idem.cli.dashboard;
