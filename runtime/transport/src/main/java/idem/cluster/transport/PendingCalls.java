package idem.cluster.transport;

import idem.cluster.time.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** The requests to one peer that await their answers. It is thread-safe. */
public final class PendingCalls {
    /** How long a call that has timed out is remembered, so that its answer can still show how slow the peer is. */
    private static final long REMEMBERED_NS = Duration.ofMinutes(2).toNanos();

    private record Awaited(boolean needsServer, CompletableFuture<byte[]> answer, Runnable onAnswer) {}

    private record Overdue(long sinceNs, Runnable onAnswer) {}

    private final Map<Long, Awaited> awaited = new ConcurrentHashMap<>();
    private final SequencedMap<Long, Overdue> overdue = new LinkedHashMap<>();
    private final Loop loop;
    /** Starts at random, since an answer that is passed on by another node can outlive the process that asked. */
    private final AtomicLong last;

    public PendingCalls(Loop loop) {
        this.loop = loop;
        last = new AtomicLong(loop.random().nextLong());
    }

    /** Returns the frame that asks. */
    public Frame open(Call call) {
        long number = last.incrementAndGet();
        CompletableFuture<byte[]> answer = call.answer();
        Runnable onAnswer = call.onAnswer();
        awaited.put(number, new Awaited(call.needsServer(), answer, onAnswer));
        var _ = answer.whenComplete((_, failure) -> {
            if (awaited.remove(number) != null && failure instanceof TimeoutException) {
                remember(number, onAnswer);
            }
        });
        return Frame.ofCall(Frame.Kind.REQUEST, call.service(), number, call.body())
                .followedBy(call.rest());
    }

    public void complete(Principal from, Frame frame) {
        Awaited call = awaited.remove(frame.call());
        if (call == null) {
            recall(frame.call()).ifPresent(late -> late.onAnswer().run());
            return;
        }
        call.onAnswer().run();
        if (call.needsServer() && !from.mayLead()) {
            call.answer().completeExceptionally(new NoServerException(from));
        } else if (frame.kind() == Frame.Kind.REPLY) {
            call.answer().complete(frame.body());
        } else {
            call.answer().completeExceptionally(new RequestFailedException(frame.text()));
        }
    }

    public boolean isEmpty() {
        return awaited.isEmpty();
    }

    /** Says whether no answer is expected, not even a late one. Until then, silence does not make a connection idle. */
    public synchronized boolean expectsNothing() {
        return isEmpty()
                && (overdue.isEmpty()
                        || loop.nanoTime() - overdue.lastEntry().getValue().sinceNs() > REMEMBERED_NS);
    }

    public void fail(IOException why) {
        List.copyOf(awaited.values()).forEach(call -> call.answer().completeExceptionally(why));
    }

    /** Has the calls that are pending now time out, unless their answers turn out to be merely late. */
    public void giveUpAfter(long graceMs) {
        List.copyOf(awaited.values()).forEach(call -> {
            var _ = loop.limit(call.answer(), Duration.ofMillis(graceMs));
        });
    }

    private synchronized void remember(long number, Runnable onAnswer) {
        long nowNs = loop.nanoTime();
        overdue.put(number, new Overdue(nowNs, onAnswer));
        while (nowNs - overdue.firstEntry().getValue().sinceNs() > REMEMBERED_NS) {
            overdue.pollFirstEntry();
        }
    }

    private synchronized Optional<Overdue> recall(long number) {
        return Optional.ofNullable(overdue.remove(number));
    }
}
