package idem.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import org.jspecify.annotations.Nullable;

/** A request that is already queued is served on top of the asker's frames, and may stop there in every way. */
class ServeInMethodTest {
    @SimulatedTest(schedules = 20)
    void theAskerGoesOnOnlyOnceTheRequestHasEnded(Simulator simulator) {
        Answer answer = simulator.runToAnyEnd(Shop.class, MemoryInput.EMPTY);
        assertThat(answer.text("after-6")).isEqualTo("a. b. W. a. nb. nnW. L.");
        assertThat(answer.outcome().failures()).hasSize(1);
        assertThat(answer.results()).doesNotContainKey("after-7");
    }

    public static final class Shop implements Program {
        private static final String ORDERS = "abWanbnnWL!a";

        public interface Counter {
            void open();

            void order(char what);
        }

        public interface Store {
            Future<Character> fetch(char what);
        }

        public interface Customer {
            void shop();
        }

        @Override
        public void wire(Wiring wiring) {
            Store store = wiring.create("store", Store.class, (Store) what -> Future.of(what));
            Counter counter = wiring.declare("counter", Counter.class);
            Customer customer = wiring.create("customer", Customer.class, (Customer) () -> {
                for (char what : ORDERS.toCharArray()) {
                    counter.order(what);
                }
            });
            wiring.define(counter, new Clerk(wiring.publisher("after-*"), wiring.sender(customer), store));
            counter.open();
            customer.shop();
        }

        private static final class Clerk implements Counter, Selective {
            private final Publisher results;
            private final Sender customer;
            private final Store store;
            private String notes = "";

            Clerk(Publisher results, Sender customer, Store store) {
                this.results = results;
                this.customer = customer;
                this.store = store;
            }

            @Override
            public void open() {
                for (int served = 0; served < ORDERS.length(); served++) {
                    Idem.serve(customer);
                    notes += ". ";
                    results.publish("after-" + served, notes.strip());
                }
            }

            @Override
            public void order(char what) {
                char noted = what == 'W' ? store.fetch(what).get() : what;
                long pondered = 0;
                while (what == 'L' && pondered < 100_000) {
                    pondered++;
                }
                if (what == '!') {
                    throw new IllegalStateException("sold out");
                }
                notes += noted;
                if (what == 'n') {
                    Idem.serve(customer);
                }
            }

            @Override
            public @Nullable Sender nextSender() {
                return null;
            }
        }
    }
}
