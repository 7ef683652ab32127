/**
 * The main job, a catastrophe-loss run, as {@code docs/catloss.md} specifies it.
 *
 * <pre>
 * catalogue --event--&gt; peril --strike--&gt; region --assess--&gt; policy --claim--&gt; book --period totals--&gt; group
 * </pre>
 *
 * <p>Regions and books merge their senders by event. A period ends at the key {@code nextEvent}, the first event of the
 * periods after it. The catalogue says so to every region and book, and since it is first in the wiring order, that is
 * served before anything about the event itself. Perils and policies mark the same key, to show that nothing earlier is
 * still to come.
 */
package idem.examples.catloss;
