package idem.cluster.transport;

import idem.cluster.time.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The requests to one peer that await their answers. It is thread-safe. */
public final class PendingCalls {
    private final Map<Long, CompletableFuture<byte[]>> answers = new ConcurrentHashMap<>();
    private final Loop loop;
    /** Starts at random, since an answer that is passed on by another node can outlive the process that asked. */
    private final AtomicLong last;

    public PendingCalls(Loop loop) {
        this.loop = loop;
        last = new AtomicLong(loop.random().nextLong());
    }

    /** Returns the frame that asks. */
    public Frame open(Service service, byte[] body, CompletableFuture<byte[]> answer) {
        long call = last.incrementAndGet();
        answers.put(call, answer);
        var _ = answer.whenComplete((_, _) -> answers.remove(call));
        return Frame.ofCall(Frame.Kind.REQUEST, service, call, body);
    }

    public void complete(Frame frame) {
        CompletableFuture<byte[]> answer = answers.get(frame.call());
        if (answer != null && frame.kind() == Frame.Kind.REPLY) {
            answer.complete(frame.body());
        } else if (answer != null) {
            answer.completeExceptionally(new RequestFailedException(frame.text()));
        }
    }

    public boolean isEmpty() {
        return answers.isEmpty();
    }

    public void fail(IOException why) {
        List.copyOf(answers.values()).forEach(answer -> answer.completeExceptionally(why));
    }

    /** Has the calls that are pending now time out, unless their answers turn out to be merely late. */
    public void giveUpAfter(long graceMs) {
        List.copyOf(answers.values()).forEach(answer -> {
            var _ = loop.limit(answer, Duration.ofMillis(graceMs));
        });
    }
}
