package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tellers pay into banks, which merge by day. Each day a teller asks the exchange for a rate, passes it on unfilled,
 * and waits for the day before's. A teller's whole life is one request, so it is always recovered in mid-loop.
 */
public final class Clearing implements Program {
    private static final int DAYS_PER_STATEMENT = 20;

    public interface Teller {
        void work();
    }

    public interface Exchange {
        Future<Long> rate(int day, long bid);
    }

    public interface Bank extends Merged {
        void pay(int day, int teller, long number, long amount, Future<Long> rate);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        int tellerCount = terms.draw(1, 8, 40);
        Exchange exchange = wiring.declare("exchange", Exchange.class);
        List<Bank> banks = new ArrayList<>();
        for (int i = terms.draw(2, 3, 9); i > 0; i--) {
            String name = "bank-" + i;
            Publisher results = wiring.publisher(name + ".*");
            banks.add(wiring.create(name, Bank.class, new Accounts(terms, name, tellerCount, results)));
        }
        List<Sender> senders = new ArrayList<>();
        for (int i = 0; i < tellerCount; i++) {
            Teller teller = wiring.create("teller-" + i, Teller.class, new Till(terms, i, exchange, banks));
            senders.add(wiring.sender(teller));
            teller.work();
        }
        wiring.define(exchange, new Pit(senders));
    }

    private static final class Till implements Teller {
        private final Terms terms;
        private final int id;
        private final Exchange exchange;
        private final List<Bank> banks;

        Till(Terms terms, int id, Exchange exchange, List<Bank> banks) {
            this.terms = terms;
            this.id = id;
            this.exchange = exchange;
            this.banks = banks;
        }

        @Override
        public void work() {
            long[] sent = new long[banks.size()];
            long purse = Terms.stir(terms.seed(), id);
            Future<Long> before = Future.of(0L);
            for (int day = 0; day < 40 * terms.scale(); day++) {
                Future<Long> rate = exchange.rate(day, purse);
                for (int payments = Math.floorMod(purse, 24); payments > 0; payments--) {
                    purse = Terms.stir(purse, payments);
                    int bank = Math.floorMod(purse, banks.size());
                    banks.get(bank).pay(day, id, sent[bank]++, purse, rate);
                }
                for (Bank bank : banks) {
                    bank.mark(day + 1);
                }
                purse = Terms.stir(purse, before.get());
                before = rate;
            }
            banks.forEach(Bank::close);
        }
    }

    private static final class Pit implements Exchange, Selective {
        private final List<Sender> tellers;
        private long served;
        private long price;

        Pit(List<Sender> tellers) {
            this.tellers = tellers;
        }

        @Override
        public Sender nextSender() {
            return tellers.get((int) (served % tellers.size()));
        }

        @Override
        public Future<Long> rate(int day, long bid) {
            Terms.requireTurn(day, served++ / tellers.size());
            price = Terms.stir(price, bid);
            return price % 7 == 0
                    ? Idem.spawn(Exchange.class, Broker::new, price).rate(day, bid)
                    : Future.of(price);
        }
    }

    private record Broker(Long price) implements Exchange {
        @Override
        public Future<Long> rate(int day, long bid) {
            return Future.of(Terms.stir(price, day));
        }
    }

    private static final class Accounts implements Bank {
        private final Terms terms;
        private final String name;
        private final Publisher results;
        private final long[] due;
        private final long[] balances = new long[1 << 16];
        private final Map<String, Long> recent = new HashMap<>();
        private long hash;
        private int statements;

        Accounts(Terms terms, String name, int tellers, Publisher results) {
            this.terms = terms;
            this.name = name;
            this.results = results;
            this.due = new long[tellers];
        }

        @Override
        public void pay(int day, int teller, long number, long amount, Future<Long> rate) {
            Terms.requireTurn(number, due[teller]++);
            int account = Math.floorMod(amount, balances.length);
            balances[account] += amount % 3 == 0 ? amount ^ rate.get() : amount;
            hash = Terms.stir(hash, balances[account]);
            recent.merge("a" + account % 50, hash, Long::sum);
            if (day / DAYS_PER_STATEMENT > statements) {
                terms.publish(results, name + "." + statements++, hash + " " + recent);
                recent.values().removeIf(sum -> sum % 2 == 0);
            }
        }
    }
}
