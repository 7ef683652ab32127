/** What a client makes of a checked program, and what a node loads from it. */
package idem.engine.plan;
