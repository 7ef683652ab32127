/** Turns records into bytes and back, for messages between nodes and entries in the control group's log. */
package idem.engine.wire;
