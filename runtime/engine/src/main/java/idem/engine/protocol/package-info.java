/** What a run's hosts and its coordinator tell each other. */
package idem.engine.protocol;
