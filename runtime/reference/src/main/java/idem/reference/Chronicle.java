package idem.reference;

import idem.reference.Reference.Served;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Milestones;
import java.security.MessageDigest;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hashes one object's history, as {@code docs/receipt.md} says. */
final class Chronicle {
    /** The sums over all children. Each child keeps its own share up to date, so it need not be kept until the end. */
    static final class ChildSums {
        private final LongAdder count = new LongAdder();
        private final LongAdder served = new LongAdder();
        private final LongAdder digest = new LongAdder();

        void replace(Children before, Children after) {
            count.add(after.count() - before.count());
            served.add(after.served() - before.served());
            digest.add(after.digest() - before.digest());
        }

        Children total() {
            return new Children(count.sum(), served.sum(), digest.sum());
        }
    }

    private static final long REPLIED = -2;
    private static final long PUBLISHED = -3;
    private static final long CREATED = -4;
    private static final long APPENDED = -5;

    private final long id;
    private final @Nullable Consumer<Served> tracer;
    private final @Nullable ChildSums childSums;
    private @Nullable TapeFollower follower;
    private @Nullable TapeHasher tapeHasher;
    private Children share = Children.NONE;
    private byte[] milestones = {};
    private long served;
    private long hash;

    /** A wired object has no {@code childSums}. */
    Chronicle(long id, @Nullable Consumer<Served> tracer, @Nullable ChildSums childSums) {
        this.id = id;
        this.tracer = tracer;
        this.childSums = childSums;
    }

    void compareWith(@Nullable TapeFollower tape) {
        follower = tape;
    }

    void hashTapeInto(MessageDigest digest) {
        tapeHasher = new TapeHasher(digest);
    }

    void created(Words argument) {
        add(CREATED, argument);
    }

    void began(Request request) {
        long before = hash;
        served++;
        if (follower != null) {
            follower.began(request);
        }
        if (tapeHasher != null) {
            tapeHasher.began(request);
        }
        request.type().served().increment();
        add(request.sender() * 65_536 + request.type().number(), request.arguments());
        if (childSums == null && Milestones.isAt(served)) {
            milestones = Milestones.append(milestones, hash);
        }
        if (tracer != null) {
            tracer.accept(new Served(
                    served,
                    request.senderName(),
                    request.type().method().getName(),
                    request.type().hasFuture(),
                    before,
                    hash));
        }
    }

    void replied(Words reply) {
        add(REPLIED, reply);
        if (follower != null) {
            follower.replied(reply);
        }
        if (tapeHasher != null) {
            tapeHasher.replied(reply);
        }
    }

    void published(Words nameAndContent) {
        add(PUBLISHED, nameAndContent);
    }

    void appended(Words nameAndPiece) {
        add(APPENDED, nameAndPiece);
    }

    long served() {
        return served;
    }

    History history(String name) {
        return new History(name, served, hash, milestones);
    }

    private void add(long what, Words words) {
        hash = words.foldInto(Words.fold(hash, what));
        if (childSums != null) {
            Children before = share;
            share = Children.of(id, served, hash);
            childSums.replace(before, share);
        }
    }
}
