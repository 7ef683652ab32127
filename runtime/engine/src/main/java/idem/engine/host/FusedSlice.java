package idem.engine.host;

import idem.engine.channels.BatchReceiver;
import idem.engine.channels.FusedShards;
import idem.engine.futures.ValueBatch;
import idem.engine.shard.Shard;
import idem.engine.shard.Tuning;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lets shards that take turns share one worker. When a shard has run out of work, its worker goes on with the idle shards
 * that it has just sent something, and with those that they send something, as if all were one shard. That wakes no
 * thread, and from the second time on it needs no batch either.
 *
 * <p>Only shards whose turns are brief may join, and a long turn ends the fusion, so that work which could run in parallel
 * does. If just one shard is left to run, and it can't join, it is the <em>successor</em>, and gets the worker to itself.
 * No fusion outlasts its slice, so shards are still checkpointed and moved one by one.
 */
final class FusedSlice implements FusedShards {
    /** The one whose shard is sending on this thread just now. */
    private static final ThreadLocal<@Nullable FusedSlice> SENDING = new ThreadLocal<>();

    /** Joining and leaving cost microseconds for each shard, so a worker that nobody else wants is kept for longer. */
    private static final int MOST_SLICES = 8;

    private final Member leader;
    private final Tuning tuning;
    private final Map<Integer, Member> members = new LinkedHashMap<>();
    private final Queue<Member> ready = new ArrayDeque<>(4);

    /** Idle shards that have just got mail, and now either join or queue for a worker of their own. */
    private final Queue<ShardRunner> woken = new ArrayDeque<>(4);

    private @Nullable ShardRunner successor;

    /** The shard whose inbox the sending one has last been writing to. */
    private @Nullable Member visited;

    private Member sender;
    private boolean over;
    private long nowNs;

    private final class Member implements Runnable {
        final ShardRunner runner;
        final Shard shard;
        boolean entered;
        boolean queued;

        @Nullable
        Member lastVisitor;

        Member(ShardRunner runner, Shard shard) {
            this.runner = runner;
            this.shard = shard;
        }

        @Override
        public void run() {
            takeTurn(this);
        }
    }

    FusedSlice(ShardRunner runner, Shard shard) {
        leader = new Member(runner, shard);
        leader.entered = true;
        sender = leader;
        tuning = shard.tuning();
    }

    /** Offers this thread a shard that has just been marked as scheduled. Says whether it will see to that. */
    static boolean offer(ShardRunner idle) {
        FusedSlice sending = SENDING.get();
        return sending != null && sending.woken.add(idle);
    }

    /** Hears that a shard which is in some fused slice has got mail. */
    static void notice(Shard shard) {
        FusedSlice sending = SENDING.get();
        Member member = sending == null ? null : sending.members.get(shard.index());
        if (sending != null && member != null && member.shard == shard) {
            sending.enqueue(member);
        }
    }

    /**
     * Sends what the leader has made, and runs whatever follows from it. The caller must have the leader leave, and then
     * run or queue the successor, if one is returned.
     */
    @Nullable
    ShardRunner run() {
        try {
            send(leader.shard);
            if (!ready.isEmpty()) {
                add(leader);
                nowNs = leader.shard.stepAside();
                leader.runner.standBy();
                takeTurns();
                leader.shard.enter();
            }
            return successor;
        } finally {
            woken.forEach(ShardRunner::queue);
            for (Member member : members.values()) {
                if (member != leader) {
                    member.runner.leaveFusion();
                }
            }
        }
    }

    @Override
    public @Nullable BatchReceiver visit(int shard) {
        Member member = members.get(shard);
        if (member == null || !member.entered) {
            return null;
        }
        enqueue(member);
        visited = member;
        if (member.lastVisitor != sender) {
            member.lastVisitor = sender;
            member.runner
                    .bystander()
                    .hearFrom(new ValueBatch.Origin(sender.shard.index(), sender.runner.incarnation()));
        }
        return member.shard.batchReceiver();
    }

    private void takeTurns() {
        long startNs = nowNs;
        long lookedNs = nowNs;
        while (!over && !ready.isEmpty()) {
            Member member = ready.remove();
            member.queued = false;
            if (!member.runner.takeFusedTurn(member)) {
                return;
            }
            if (nowNs - lookedNs >= tuning.longTurnNs()) {
                lookedNs = nowNs;
                enqueueThoseWithMail();
                over |= nowNs - startNs >= (leader.runner.isWorkerWanted() ? 1 : MOST_SLICES) * tuning.sliceNs();
            }
        }
    }

    private void takeTurn(Member member) {
        sender = member;
        Shard shard = member.shard;
        long startNs = nowNs;
        boolean hadMail = !member.entered || member.runner.hasMail();
        if (hadMail) {
            member.entered = true;
            member.runner.takeMail(shard);
        }
        if (!member.runner.isPaused()) {
            nowNs = shard.runTurn(hadMail, startNs);
        }
        member.runner.took(shard, nowNs - startNs);
        over = member.runner.isDismissed() || shard.isRunnable() || nowNs - startNs >= tuning.longTurnNs();
        boolean sent = !over && send(shard);
        nowNs = sent || hadMail ? shard.stepAside() : shard.stepAside(nowNs);
    }

    /** Says whether that took more than shortcuts. */
    private boolean send(Shard shard) {
        if (!pack(shard)) {
            return false;
        }
        SENDING.set(this);
        try {
            shard.send();
        } finally {
            SENDING.set(null);
        }
        while (!woken.isEmpty()) {
            ShardRunner runner = woken.remove();
            Shard joining = runner.joinFusionIfBrief();
            if (joining != null) {
                enqueue(add(new Member(runner, joining)));
            } else if (woken.isEmpty() && ready.isEmpty()) {
                successor = runner;
                over = true;
            } else {
                runner.queue();
            }
        }
        return true;
    }

    /** An error in the middle of a shortcut spoils its receiver too. */
    private boolean pack(Shard shard) {
        visited = null;
        try {
            return shard.pack(this);
        } catch (RuntimeException | Error e) {
            if (visited != null) {
                visited.runner.breakDown(e);
            }
            throw e;
        }
    }

    private void enqueueThoseWithMail() {
        for (Member member : members.values()) {
            if (member.runner.hasMail()) {
                enqueue(member);
            }
        }
    }

    private Member add(Member member) {
        members.put(member.shard.index(), member);
        return member;
    }

    private void enqueue(Member member) {
        if (!member.queued) {
            member.queued = true;
            ready.add(member);
        }
    }
}
