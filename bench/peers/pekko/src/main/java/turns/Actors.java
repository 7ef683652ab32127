package turns;

import java.io.IOException;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.UntypedAbstractActor;

/** One actor for each of Idem's objects, and one message for each request or reply. None uses {@code ask}, which is slower. */
final class Actors {
    record Token(long round, long value) {}

    record Acquire(int client) {}

    static long mix(long x, long steps) {
        for (long step = 0; step < steps; step++) {
            x += 0x9E3779B97F4A7C15L;
            x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
            x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
            x ^= x >>> 31;
        }
        return x;
    }

    static final class Player extends UntypedAbstractActor {
        private final Logbook logbook;
        private long round;

        Player(Logbook logbook) {
            this.logbook = logbook;
        }

        @Override public void onReceive(Object answer) throws IOException {
            if (logbook.note(++round, (Long) answer)) getSender().tell((Long) answer + round + 1, getSelf());
        }
    }

    static final class Wall extends UntypedAbstractActor {
        private final long work;
        private long state;

        Wall(long work) {
            this.work = work;
        }

        @Override public void onReceive(Object question) {
            state = mix(state ^ (Long) question, work);
            getSender().tell(state, getSelf());
        }
    }

    static final class Runner extends UntypedAbstractActor {
        private final ActorRef[] ring;
        private final int next;
        private final long work;
        private final Logbook logbook;
        private long state;

        Runner(ActorRef[] ring, int next, long work, Logbook logbook) {
            this.ring = ring;
            this.next = next;
            this.work = work;
            this.logbook = logbook;
        }

        @Override public void onReceive(Object message) throws IOException {
            Token token = (Token) message;
            state = mix(state ^ token.value, work);
            if (next != 0) ring[next].tell(new Token(token.round, state), getSelf());
            else if (logbook.note(token.round, state)) ring[0].tell(new Token(token.round + 1, state), getSelf());
        }
    }

    static final class Borrower extends UntypedAbstractActor {
        private final int number;
        private final long work;

        Borrower(int number, long work) {
            this.number = number;
            this.work = work;
        }

        @Override public void onReceive(Object value) {
            getSender().tell(mix((Long) value + number, work), getSelf());
            getSender().tell(new Acquire(number), getSelf());
        }
    }

    /** Lends the value in a fixed order, whoever asks first. */
    static final class Rota extends UntypedAbstractActor {
        private final ActorRef[] asking;
        private final Logbook logbook;
        private int turn;
        private long round;
        private long value;
        private boolean lent;

        Rota(int clients, Logbook logbook) {
            asking = new ActorRef[clients];
            this.logbook = logbook;
        }

        @Override public void onReceive(Object message) throws IOException {
            if (message instanceof Acquire acquire) {
                asking[acquire.client] = getSender();
            } else {
                value = (Long) message;
                turn = (turn + 1) % asking.length;
                if (turn == 0 && !logbook.note(++round, value)) return;
                lent = false;
            }
            if (!lent && asking[turn] != null) {
                asking[turn].tell(value, getSelf());
                asking[turn] = null;
                lent = true;
            }
        }
    }
}
