/**
 * Turns the stack of a blocked or pre-empted object into plain data, and back.
 *
 * <p>{@link idem.verifier.suspension.Suspendable} rewrites a program once. In a method that can wait or run for long,
 *
 * <pre>{@code
 * total += price.get();
 * }</pre>
 *
 * becomes, in effect,
 *
 * <pre>{@code
 * Object value = price.get();
 * if (context.suspending()) { save(total, price); return 0; }
 * total += (Long) value;
 * }</pre>
 *
 * and the method gains a second copy that starts by loading what was saved. A {@link idem.engine.frames.ContinuationContext} gathers
 * the saved frames into a {@link idem.engine.frames.Continuation}, and later runs them, innermost first.
 *
 * <p>Costs: one load and branch after a call that may suspend, and one decrement and branch for each turn of a loop that
 * is not plainly bounded. Suspending and resuming take time in proportion to the frames that ran in between.
 */
package idem.engine.frames;
