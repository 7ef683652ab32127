/**
 * The stream of words from one object to another, which is the same in every run.
 *
 * <p>A stub appends each request to an {@link idem.engine.channels.Outbox}. Now and then the words move, as a
 * <em>segment</em>, to the receiver's {@link idem.engine.channels.Inbox}, where they are the queue. Between shards they go by the link's log. A segment says where
 * in the stream it starts, so a repeat is dropped however it is cut, and carries the stream's running hash, so a replay
 * that differs is caught before any word beyond the overlap is accepted. Requests cost no allocation and no lookup; all
 * bookkeeping is by the segment. Small requests of one method share a header, as a <em>run</em>, and a {@link
 * idem.engine.channels.Merge} sorts many senders' runs at once.
 */
package idem.engine.channels;
