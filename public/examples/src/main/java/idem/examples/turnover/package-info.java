/** An aggregator that keeps millions of small objects in ordinary collections. */
package idem.examples.turnover;
