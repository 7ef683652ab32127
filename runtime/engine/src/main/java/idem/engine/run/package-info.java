/**
 * What the control group knows about a run, and the commands that change it.
 *
 * <p>Time is divided into <em>epochs</em>. Within one, every shard has a fixed owner and takes at most one checkpoint
 * that can be committed. An epoch ends either by committing all those or by a change of owners, which abandons them.
 */
package idem.engine.run;
