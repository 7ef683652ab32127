/**
 * The one rule for exceptions, and the parts that carry it out.
 *
 * <ul>
 *   <li>The program, a disagreement or lost data <b>fails a run</b> at once.
 *   <li>Any other error of a run is <b>tried again</b>: the coordinator is rebuilt, the epoch is declined, or the host's shards
 *       are restored. The last of its {@link idem.engine.errors.Tries} fails the run, with the cause.
 *   <li><b>Advice</b>, which only saves time or explains it, is done without.
 *   <li>A <b>duty</b>, which keeps a promise, is started again.
 * </ul>
 *
 * <p>{@link idem.engine.errors.Errors} logs them all. A lack of memory has remedies of its own, and passes through.
 */
package idem.engine.errors;
