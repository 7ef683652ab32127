/**
 * Ground-up and insured losses from a model and a portfolio in the tables of Oasis LMF, without sampling.
 *
 * <pre>
 * catalogue --> cell --> item --> coverage --> terms of level 1 --> ... --> terms of the top level --> il report
 *                                     '--> gul report
 * </pre>
 *
 * Events travel in batches. Every object sends each of its receivers one request a batch for each loss that it owes them,
 * even if that is nothing, so a receiver knows by counting when it has the whole batch.
 */
package idem.examples.oasis;
