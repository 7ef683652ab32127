package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Sender;
import idem.api.Wiring;

/** Programs that end in each way that a run can. */
public final class Endings {
    private Endings() {}

    public interface Task {
        void run();
    }

    public interface Oracle {
        Future<Integer> ask(int question);
    }

    public static final class Failures implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("caught");
            Oracle divider = wiring.create("divider", Oracle.class, n -> Future.of(1 / n));
            Oracle forwarder = wiring.create("forwarder", Oracle.class, n -> divider.ask(n));
            Oracle unwrapper = wiring.create(
                    "unwrapper", Oracle.class, n -> Future.of(forwarder.ask(n).get()));
            wiring.create("catcher", Task.class, () -> {
                        try {
                            unwrapper.ask(0).get();
                        } catch (RequestFailedException e) {
                            results.publish("caught", e.getMessage());
                        }
                    })
                    .run();
            wiring.create(
                            "parent",
                            Task.class,
                            () -> Idem.spawn(Oracle.class, Failures::refuse, 7)
                                    .ask(1)
                                    .get())
                    .run();
            Task halter = wiring.create("halter", Task.class, () -> {
                throw new IllegalStateException("on purpose");
            });
            halter.run();
            halter.run();
        }

        private static Oracle refuse(Integer argument) {
            throw new IllegalArgumentException(argument.toString());
        }
    }

    public static final class Deadlock implements Program {
        @Override
        public void wire(Wiring wiring) {
            Oracle left = wiring.declare("left", Oracle.class);
            Oracle right = wiring.create(
                    "right", Oracle.class, n -> Future.of(left.ask(n).get()));
            wiring.define(left, n -> Future.of(right.ask(n).get()));
            left.ask(0);
        }
    }

    public static final class Circle implements Program {
        public interface Mirror {
            void show(Future<Integer> future);

            Future<Integer> ask();
        }

        static final class LateMirror implements Mirror {
            private Future<Integer> shown;

            @Override
            public void show(Future<Integer> future) {
                shown = future;
            }

            @Override
            public Future<Integer> ask() {
                Idem.serve(new Sender(1));
                return shown;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Mirror mirror = wiring.create("mirror", Mirror.class, new LateMirror());
            wiring.create("waiter", Task.class, () -> {
                        Future<Integer> answer = mirror.ask();
                        mirror.show(answer);
                        answer.get();
                    })
                    .run();
        }
    }

    public static final class Merging implements Program {
        public interface Log extends Merged {
            void enter(int key, String sender);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("*");
            int[] count = {0};
            Log log = wiring.create(
                    "log", Log.class, (key, sender) -> results.publish(++count[0] + "-" + sender + key, ""));
            wiring.create("a", Task.class, () -> {
                        log.enter(1, "a");
                        log.enter(3, "a");
                        log.enter(2, "a");
                    })
                    .run();
            wiring.create("b", Task.class, () -> {
                        for (int key = 1; key <= 3; key++) {
                            log.enter(key, "b");
                        }
                        log.close();
                    })
                    .run();
            wiring.create("quiet", Task.class, () -> log.mark(10)).run();
            log.enter(9, "wiring");
        }
    }

    public static final class NestedHalt implements Program {
        public interface Host {
            void outer();

            void inner();
        }

        record CarefulHost(Publisher results, Sender guest) implements Host {
            @Override
            public void outer() {
                try {
                    Idem.serve(guest);
                } finally {
                    results.publish("unwound", "");
                }
            }

            @Override
            public void inner() {
                throw new IllegalStateException("inside");
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Task guest = wiring.declare("guest", Task.class);
            Host host = wiring.create(
                    "host", Host.class, new CarefulHost(wiring.publisher("unwound"), wiring.sender(guest)));
            wiring.define(guest, () -> host.inner());
            host.outer();
            guest.run();
        }
    }

    /** The sink serves nothing until the source has sent everything. */
    public static final class Backlog implements Program {
        public interface Sink {
            void take(Future<Integer> allSent);
        }

        @Override
        public void wire(Wiring wiring) {
            Sink sink = wiring.declare("sink", Sink.class);
            Oracle source = wiring.create("source", Oracle.class, count -> {
                for (int i = 1; i < count; i++) {
                    sink.take(Future.of(i));
                }
                return Future.of(count);
            });
            wiring.define(sink, allSent -> allSent.get());
            sink.take(source.ask(50_000));
        }
    }

    public static final class Overflow implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("deep", Oracle.class, n -> Future.of(descend(n))).ask(0);
        }

        private static int descend(int depth) {
            return depth < 0 ? 0 : descend(depth + 1) + 1;
        }
    }
}
