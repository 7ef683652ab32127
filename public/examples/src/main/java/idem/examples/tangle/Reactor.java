package idem.examples.tangle;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.common.Dice;
import java.util.ArrayList;
import java.util.List;

/** An object that acts only when it is told or asked something. Its helpers and children have no other sender. */
class Reactor implements Peer {
    private static final int MOST_CLAIMS = 6;
    private static final int MOST_CHILDREN = 3;
    private static final int MOST_GENERATIONS = 3;

    final int id;
    final Habits habits;
    final Dice dice;
    final List<Peer> helpers;
    final List<Claim> claims = new ArrayList<>();

    private final int generation;
    private final List<Peer> children = new ArrayList<>();
    private final List<Publisher> publishers;
    private final long[] memory;
    private int published;

    /** All that a child is made from. */
    record Birth(Habits habits, long seed, int generation, boolean troubled) {}

    /** The wiring's objects have one publisher each, and children none. */
    Reactor(int id, Habits habits, List<Peer> helpers, List<Publisher> publishers) {
        this(id, new Birth(habits, habits.seed() * 100 + id, 0, false), helpers, publishers);
    }

    private Reactor(int id, Birth birth, List<Peer> helpers, List<Publisher> publishers) {
        this.id = id;
        this.helpers = helpers;
        this.publishers = publishers;
        habits = birth.habits();
        generation = birth.generation();
        dice = new Dice(birth.seed());
        memory = new long[generation == 0 && dice.oneIn(20) ? 20_000 : 4];
    }

    @Override
    public void tell(int round, Note note) {
        react(round, note);
        if (isTroubled(round)) {
            throw new IllegalStateException("told " + note.value());
        }
    }

    @Override
    public Future<Note> ask(int round, Note note) {
        react(round, note);
        int way = dice.below(10);
        if (way == 0) {
            throw new ArithmeticException("asked " + note.value());
        }
        if (way <= 2 && !helpers.isEmpty()) {
            return dice.pick(helpers).ask(round, note(note.rank(), 0));
        }
        if (way <= 5 && !claims.isEmpty()) {
            Claim claim = dice.pick(claims);
            if (claim.rank() < note.rank() || isTroubled(round)) {
                return claim.future();
            }
        }
        return Future.of(note(note.rank(), 0));
    }

    void react(int round, Note note) {
        absorb(note);
        if (dice.oneIn(8)) {
            for (int left = dice.below(300); left > 0; left--) {
                memory[dice.below(4)] += dice.next();
            }
        }
        if (dice.oneIn(habits.waitOdds())) {
            collect(round);
        }
        if (!helpers.isEmpty() && dice.oneIn(2)) {
            delegate(dice.pick(helpers), round);
        }
        if (generation < MOST_GENERATIONS && dice.oneIn(habits.childOdds())) {
            useChild(round);
        }
        if (dice.oneIn(habits.taskOdds())) {
            startTask(round);
        }
        if (dice.oneIn(20)) {
            Idem.self(Peer.class).tell(round, note(0, 0));
        }
        if (dice.oneIn(habits.publishOdds())) {
            publish();
        }
    }

    Note note(long rank, int leastWords) {
        int[] padding = new int[leastWords + (dice.oneIn(habits.bulkOdds()) ? 1 << (10 + dice.below(8)) : 0)];
        if (padding.length > 0) {
            padding[padding.length - 1] = (int) dice.next();
        }
        List<Claim> passed = new ArrayList<>();
        while (!claims.isEmpty() && dice.oneIn(3)) {
            passed.add(dice.pick(claims));
        }
        return new Note(id, rank, dice.next(), padding, passed);
    }

    void hold(Claim claim) {
        dice.keep(claim, claims, MOST_CLAIMS);
    }

    /** Waits for one of the futures that it holds, if that is sure to be filled. */
    void collect(int round) {
        if (!claims.isEmpty()) {
            Claim claim = dice.pick(claims);
            if (claim.round() < round || isTroubled(round)) {
                await(claim.future());
            }
        }
    }

    boolean isTroubled(int round) {
        return 3 * round >= 2 * habits.rounds() && dice.oneIn(habits.troubleOdds());
    }

    void publish() {
        for (Publisher publisher : publishers) {
            publisher.publish("object-" + id + "-" + published++, dice.next() + "\n");
        }
    }

    private void absorb(Note note) {
        int[] padding = note.padding();
        dice.stir(note.value() + (padding.length == 0 ? 0 : padding[padding.length - 1]));
        int slot = dice.below(memory.length);
        dice.stir(memory[slot]);
        memory[slot] = note.value();
        for (Claim claim : note.claims()) {
            hold(claim);
        }
    }

    private void await(Future<Note> future) {
        try {
            absorb(future.get());
        } catch (RequestFailedException e) {
            dice.stir(e.detail().hashCode());
        }
    }

    /** Sends with the round's lowest rank, so that the answer depends on no player, and can be waited for at once. */
    private void delegate(Peer helper, int round) {
        Note note = note(Habits.rank(round, 0), 0);
        switch (dice.below(3)) {
            case 0 -> helper.tell(round, note);
            case 1 -> hold(new Claim(round, note.rank(), helper.ask(round, note)));
            default -> await(helper.ask(round, note));
        }
    }

    private void useChild(int round) {
        if (!children.isEmpty() && dice.oneIn(2)) {
            delegate(dice.pick(children), round);
            return;
        }
        var birth = new Birth(habits, dice.next(), generation + 1, isTroubled(round));
        Peer child = Idem.spawn(Peer.class, Reactor::bear, birth);
        if (!dice.oneIn(8)) {
            delegate(child, round);
        }
        if (dice.oneIn(2)) {
            dice.keep(child, children, MOST_CHILDREN);
        }
    }

    /** A task depends on nothing, so its future is filed as one of the round before, which is safe to wait for. */
    private void startTask(int round) {
        int[] padding = new int[dice.oneIn(4) ? 1 << dice.below(12) : 0];
        Future<Note> future = Idem.task(Reactor::ponder, new Note(id, 0, dice.next(), padding, List.of()));
        if (dice.oneIn(6)) {
            await(future);
        } else if (!dice.oneIn(6)) {
            hold(new Claim(round - 1, Long.MIN_VALUE, future));
        }
    }

    private static Note ponder(Note note) {
        var dice = new Dice(note.value());
        int[] padding = note.padding();
        for (long left = dice.below(600); left > 0; left--) {
            dice.stir(left);
        }
        if (dice.oneIn(10)) {
            throw new ArithmeticException("pondered " + dice.next());
        }
        if (padding.length > 0) {
            padding[padding.length - 1] = (int) dice.next();
        }
        return new Note(note.from(), 0, dice.next(), padding, List.of());
    }

    private static Reactor bear(Birth birth) {
        if (birth.troubled() && birth.seed() % 2 == 0) {
            throw new IllegalStateException("stillborn");
        }
        return birth.troubled() ? new Sulker(birth) : new Reactor(-1, birth, List.of(), List.of());
    }

    /** A child that names senders at random, and so will soon wait for one that is not its parent. */
    private static final class Sulker extends Reactor implements Selective {
        Sulker(Birth birth) {
            super(-1, birth, List.of(), List.of());
        }

        @Override
        public Sender nextSender() {
            return new Sender(dice.below(3) - 1);
        }
    }

    /** The same behaviour, behind the interface that makes it serve by key. */
    static final class Merger extends Reactor implements Merging {
        Merger(int id, Habits habits, List<Peer> helpers, List<Publisher> publishers) {
            super(id, habits, helpers, publishers);
        }
    }
}
