/**
 * What the control group knows about a run, and the coordinator that changes it.
 *
 * <p>Time is divided into <em>epochs</em>. Within one, every shard has a fixed owner and takes at most one checkpoint.
 * An epoch ends either by committing all those checkpoints or by a change of owners, which abandons them.
 */
package idem.engine.run;
