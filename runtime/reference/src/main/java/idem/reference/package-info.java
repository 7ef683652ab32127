/**
 * The executor that defines the right answer: one process, a virtual thread for each object that has work, and the
 * JDK's queues. It shares nothing with the engine but the API and the determinism rewrites, so that their bugs don't
 * cancel out.
 *
 * <p>To follow a request, read {@code ActiveObject.send}, which encodes it into a {@code Lane}; {@code Mailbox.next},
 * which decides whose lane is next; and {@code ActiveObject.serve}, which calls the program and fills a {@code Promise}.
 */
package idem.reference;
