package idem.examples.turns;

import idem.api.Future;
import idem.api.Program;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/**
 * An arbiter lends a value to each of its {@code clients} in turn, {@code rounds} times. Each takes {@code work} steps
 * over it, and gives it back.
 */
public final class Arbiter implements Program {
    public interface Lock {
        Future<Long> acquire();

        void release(long value);
    }

    public interface Client {
        void run(long rounds);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "clients", "rounds", "work");
        long rounds = sizes.getLong("rounds", 1, 1000);
        Lock lock = wiring.declare("arbiter", Lock.class);
        Sender[] clients = new Sender[sizes.get("clients", 1, 8)];
        for (int i = 0; i < clients.length; i++) {
            Client client = wiring.create("client-" + i, Client.class, new Borrower(lock, i, sizes.get("work", 1, 1)));
            clients[i] = wiring.sender(client);
            client.run(rounds);
        }
        wiring.define(lock, new Rota(clients, new Logbook(wiring.publisher(Logbook.NAMES), rounds)));
    }

    private record Borrower(Lock lock, int number, int work) implements Client {
        @Override
        public void run(long rounds) {
            for (long round = 0; round < rounds; round++) {
                lock.release(Scramble.mix(lock.acquire().get() + number, work));
            }
        }
    }

    private static final class Rota implements Lock, Selective {
        private final Sender[] clients;
        private final Logbook logbook;
        private int turn;
        private long round;
        private long value;

        Rota(Sender[] clients, Logbook logbook) {
            this.clients = clients;
            this.logbook = logbook;
        }

        @Override
        public Sender nextSender() {
            return clients[turn];
        }

        @Override
        public Future<Long> acquire() {
            return Future.of(value);
        }

        @Override
        public void release(long changed) {
            value = changed;
            if (++turn == clients.length) {
                turn = 0;
                logbook.note(++round, value);
            }
        }
    }
}
