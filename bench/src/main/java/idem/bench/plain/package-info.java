/** What the examples compute, each in one thread with no objects or messages. They are yardsticks for time. */
package idem.bench.plain;
