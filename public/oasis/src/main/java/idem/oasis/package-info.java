/**
 * Runs the models and portfolios of Oasis LMF. It is an ordinary program, which sees only the API.
 *
 * <pre>
 * library --(the analysis)--> workers --(losses by event and summary)--> a reporter for each summary set
 *                                '--> a task for each batch of events: ground-up, policies, reinsurance, summaries
 * </pre>
 *
 * Events don't depend on each other, so all the work is in tasks, which take whatever cores there are.
 */
package idem.oasis;
