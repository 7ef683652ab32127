package idem.examples.tangle;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.tangle.Peer.Playing;
import java.util.ArrayList;
import java.util.List;

/** Plays the rounds, either all in one long method, or one request at a time through {@link #nextSender}. */
final class Player extends Reactor implements Playing, Selective {
    private static final int BURST_WORDS = 1000;
    /** The rank of a request that is answered with the future in the request after it, which is its own. */
    private static final long KNOT = Long.MAX_VALUE;

    private final List<Target> targets;
    private final List<Sender> senders;
    private final boolean inOneMethod;
    /** Whose requests of this round are still to be served, one entry for each. */
    private final List<Sender> expected = new ArrayList<>();

    private int playing;
    private Future<Note> knot = Future.of(new Note(0, 0, 0, new int[0], List.of()));

    record Target(int id, Peer peer) {}

    Player(
            int id,
            Habits habits,
            List<Peer> helpers,
            List<Publisher> publishers,
            List<Target> targets,
            List<Sender> senders) {
        super(id, habits, helpers, publishers);
        this.targets = targets;
        this.senders = senders;
        inOneMethod = dice.oneIn(2);
    }

    @Override
    public void play(int first) {
        for (int round = first; round < habits.rounds(); round++) {
            open(round);
            if (!inOneMethod && !expected.isEmpty()) {
                return;
            }
            while (!expected.isEmpty()) {
                Idem.serve(expected.getLast());
            }
        }
        for (Target target : targets) {
            if (target.peer() instanceof Merging merger) {
                merger.close();
            }
        }
        collect(habits.rounds());
        publish();
    }

    @Override
    public Sender nextSender() {
        if (!helpers.isEmpty() && dice.oneIn(4)) {
            dice.pick(helpers).tell(playing, note(0, expected.isEmpty() && dice.oneIn(4) ? 20 * BURST_WORDS : 0));
        }
        if (dice.oneIn(4) && isTroubled(playing)) {
            throw new IllegalStateException("undecided");
        }
        return expected.isEmpty() ? new Sender(-1) : expected.getLast();
    }

    @Override
    public void tell(int round, Note note) {
        if (note.rank() == KNOT) {
            knot = note.claims().getFirst().future();
        }
        arrive(round, note);
        super.tell(round, note);
    }

    @Override
    public Future<Note> ask(int round, Note note) {
        arrive(round, note);
        if (note.rank() == KNOT) {
            Idem.serve(new Sender(note.from()));
            return knot;
        }
        if (round >= 0 && !expected.isEmpty() && dice.oneIn(6)) {
            Idem.serve(expected.getLast());
        }
        return super.ask(round, note);
    }

    private void arrive(int round, Note note) {
        if (expected.remove(new Sender(note.from())) && expected.isEmpty() && !inOneMethod) {
            Idem.self(Playing.class).play(round + 1);
        }
    }

    private void open(int round) {
        playing = round;
        if (dice.oneIn(habits.waitOdds())) {
            collect(round);
        }
        for (Target target : targets) {
            send(target.peer(), round, habits.requests(id, target.id(), round));
            if (target.peer() instanceof Merging merger) {
                mark(merger, round + 1);
            }
        }
        for (Sender sender : senders) {
            for (int left = habits.requests(sender.id(), id, round); left > 0; left--) {
                expected.add(dice.below(expected.size() + 1), sender);
            }
        }
    }

    private void send(Peer peer, int round, int requests) {
        if (requests == 2 && peer instanceof Playing && dice.oneIn(6)) {
            tieKnot(peer, round);
            return;
        }
        for (int left = requests; left > 0; left--) {
            Note note = note(Habits.rank(round, 1 + id), requests == Habits.BURST ? BURST_WORDS * (1 + round / 10) : 0);
            if (dice.oneIn(2)) {
                peer.tell(round, note);
            } else {
                hold(new Claim(round, note.rank(), peer.ask(round, note)));
            }
        }
    }

    /** Now and then it tries to go back on its word, which must fail and change nothing. */
    private void mark(Merging merger, int round) {
        merger.mark(round);
        try {
            if (dice.oneIn(10)) {
                merger.tell(round - 1, note(0, 0));
            }
        } catch (IllegalStateException e) {
            dice.stir(String.valueOf(e.getMessage()).hashCode());
        }
    }

    /** Makes a future that is forwarded to itself. It travels like any other, but only trouble waits for it. */
    private void tieKnot(Peer peer, int round) {
        Future<Note> future = peer.ask(round, new Note(id, KNOT, 0, new int[0], List.of()));
        peer.tell(round, new Note(id, KNOT, 0, new int[0], List.of(new Claim(Integer.MAX_VALUE, KNOT, future))));
    }
}
