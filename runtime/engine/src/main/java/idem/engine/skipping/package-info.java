/**
 * Skips the objects that an edit has not touched, so that a run costs only what has changed since its base.
 *
 * <p>A run that remembers has {@link idem.engine.skipping.Fingerprints} of its objects as the wiring left them. While it runs, a {@link
 * idem.engine.skipping.Profiler} notes what each object does, and keeps a tape of it if that is worth its bytes. For a later run, the {@link
 * idem.engine.skipping.SkipPlanner} compares the two wirings, and gives each object a {@link idem.engine.skipping.Role}. The objects that
 * still run get what the skipped ones would have sent from a {@link idem.engine.skipping.Feeder}, and what they send to those is dropped.
 *
 * <p>A smaller plan only ever computes values that the whole plan would. So its results are saved as usual, and whenever it can't go on, the
 * run starts again with the whole plan.
 */
package idem.engine.skipping;
