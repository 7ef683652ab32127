package idem.cluster.node;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The work that a node does for a leader that needs its build. It goes on for as long as the leader keeps asking. Only the loop may call it. */
final class BuildJobs {
    private static final Duration KEPT_UNASKED = Duration.ofSeconds(30);

    private record Job(CompletableFuture<Reply> reply, Loop.Timer expiry) {}

    private final String build;
    private final Loop loop;
    private final Function<Request.ForBuild, CompletableFuture<Reply>> begin;
    private final Map<Request.ForBuild, Job> jobs = new HashMap<>();

    /** @param begin does not block, and its future is cancelled if nobody wants it any more */
    BuildJobs(String build, Loop loop, Function<Request.ForBuild, CompletableFuture<Reply>> begin) {
        this.build = build;
        this.loop = loop;
        this.begin = begin;
    }

    /** A job's end is told once. If that is lost, the next request begins it again. */
    CompletableFuture<Reply> answer(Request.ForBuild request) {
        if (!request.build().equals(build)) {
            return CompletableFuture.completedFuture(new Reply.NotYet("it has been restarted on another build"));
        }
        Job known = jobs.remove(request);
        if (known != null) {
            known.expiry().cancel();
        }
        CompletableFuture<Reply> reply = known == null ? begin.apply(request) : known.reply();
        if (reply.isDone()) {
            return reply;
        }
        jobs.put(request, new Job(reply, loop.after(KEPT_UNASKED, () -> {
            jobs.remove(request);
            reply.cancel(false);
        })));
        return CompletableFuture.completedFuture(new Reply.NotYet("it is working on that"));
    }
}
