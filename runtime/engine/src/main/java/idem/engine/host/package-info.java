/** One node's part in one run: it starts and stops shards as told, gives them threads, and reports on them. */
package idem.engine.host;
