package idem.testkit.simulation;

import java.util.Map;

/** Programs whose objects depend on their wiring, their code and each other in every way that is known. */
final class EditedGraphs {
    /**
     * A one-way graph. Each word of {@code feeds.txt} is a feed, named by its first letter. All send to a merged pool, which sends to a
     * report. The other objects each show one hazard.
     */
    static final EditedModel ONE_WAY = new EditedModel(
            """
            package model;

            import idem.api.*;
            import java.util.*;

            public class Main implements Program {
                public interface Start { void start(); }

                public interface Pool extends Merged { void add(int period, long amount, Shape shape); void flat(int period, long amount); }

                public interface Sink { void take(long amount); default void twice(long amount) { take(amount); take(amount + 2); } }

                public interface Reader { void read(InputFile file); }

                public interface Asked { Future<Long> value(); }

                public interface Holder { void hold(Future<Long> value); }

                @Override
                public void wire(Wiring wiring) {
                    Input in = wiring.input();
                    String[] feeds = new String(in.bytes("feeds.txt")).split(" ");
                    long[] knobs = Arrays.stream(new String(in.bytes("knobs.txt")).split(" ")).mapToLong(Long::parseLong).toArray();
                    Sink report = wiring.declare("report", Sink.class);
                    Pool pool = wiring.declare("pool", Pool.class);
                    for (String feed : feeds) {
                        wiring.create("feed-" + feed.charAt(0), Start.class, new Feed(feed, pool)).start();
                    }
                    wiring.define(pool, new Sums(knobs[0], report));
                    wiring.define(report, new Report("report", wiring.publisher("report*")));

                    Reader reader = wiring.create("reader", Reader.class, new FirstByte(sink(wiring, "read")));
                    InputFile rates = in.file("rates.txt");
                    wiring.create("hander", Start.class, () -> reader.read(rates)).start();
                    wiring.create("told", Reader.class, new FirstByte(sink(wiring, "told"))).read(in.file("told.txt"));
                    sink(wiring, "wired").take(knobs[1]);

                    Sink hashed = sink(wiring, "hash");
                    wiring.create("hasher", Start.class, () -> hashed.take(hashed.hashCode())).start();
                    Sink named = sink(wiring, "id");
                    Sender itself = wiring.sender(named);
                    wiring.create("namer", Start.class, () -> named.take(itself.id())).start();
                    Sink printed = sink(wiring, "text");
                    wiring.create("printer", Start.class, () -> printed.take(("" + itself).hashCode())).start();
                    Sink inTask = sink(wiring, "task");
                    wiring.create("lender", Start.class, () -> inTask.take(Idem.task(Objects::hashCode, itself).get())).start();
                    Sink future = sink(wiring, "future");
                    wiring.create("tasker", Start.class, () -> future.take(Idem.task(Math::abs, 1L).hashCode())).start();
                    wiring.create("looper", Sink.class, new Looper(sink(wiring, "loop"))).take(3);

                    Asked asked = wiring.create("asked", Asked.class, new Constant(knobs[2]));
                    Holder holder = wiring.create("holder", Holder.class, new Adder(knobs[3], sink(wiring, "held")));
                    wiring.create("asker", Start.class, () -> holder.hold(asked.value())).start();
                    Future<Long> early = wiring.create("early", Asked.class, new Constant(knobs[4])).value();
                    wiring.create("late", Holder.class, new Adder(knobs[5], sink(wiring, "late"))).hold(early);
                }

                static Sink sink(Wiring wiring, String name) {
                    return wiring.create(name + "-sink", Sink.class, new Report(name, wiring.publisher(name + "*")));
                }
            }

            sealed interface Shape permits Square { long area(); }

            record Square(long side) implements Shape {
                public long area() { return side * side; }
            }

            final class Rates { static final long[] SCALE = {23}; }

            /** One whose word has a dot ends with a mark, instead of closing. One with a plus goes on for longer. */
            final class Feed implements Main.Start {
                final String word;
                final Main.Pool pool;

                Feed(String word, Main.Pool pool) { this.word = word; this.pool = pool; }

                public void start() {
                    int periods = word.contains("+") ? 400 : 300;
                    for (int period = 0; period < periods; period++) {
                        long amount = word.hashCode() + (period % 100 == 0 ? Idem.task(Feed::price, period).get() : 0);
                        pool.flat(period, amount * Rates.SCALE[0]);
                        pool.add(period, amount, new Square(period));
                    }
                    if (word.contains(".")) {
                        pool.mark(350);
                    } else {
                        pool.close();
                    }
                }

                static Long price(Integer period) { return period + 41L; }
            }

            final class Sums implements Main.Pool {
                final Main.Sink report;
                long sum;

                Sums(long sum, Main.Sink report) { this.sum = sum; this.report = report; }

                public void flat(int period, long amount) { sum = 3 * sum + amount; }

                public void add(int period, long amount, Shape shape) {
                    sum = 31 * sum + amount + shape.area();
                    if (period % 100 == 99) {
                        report.twice(sum);
                    }
                }
            }

            final class Report implements Main.Sink {
                final String name;
                final Publisher results;
                int count;

                Report(String name, Publisher results) { this.name = name; this.results = results; }

                public void take(long amount) {
                    results.append(name + count, "Total: ");
                    results.publish(name + count++, "" + amount);
                }
            }

            final class FirstByte implements Main.Reader {
                final Main.Sink sink;

                FirstByte(Main.Sink sink) { this.sink = sink; }

                public void read(InputFile file) { sink.take(file.read(0, 1)[0]); }
            }

            final class Looper implements Main.Sink {
                final Main.Sink sink;

                Looper(Main.Sink sink) { this.sink = sink; }

                public void take(long left) { (left == 0 ? sink : Idem.self(Main.Sink.class)).take(left - 1); }
            }

            final class Constant implements Main.Asked {
                final long value;

                Constant(long value) { this.value = value; }

                public Future<Long> value() { return Future.of(value); }
            }

            final class Adder implements Main.Holder {
                final long more;
                final Main.Sink sink;

                Adder(long more, Main.Sink sink) { this.more = more; this.sink = sink; }

                public void hold(Future<Long> value) { sink.take(value.get() + more); }
            }
            """, Map.of("feeds.txt", "a b c d.", "knobs.txt", "0 0 0 0 0 0", "rates.txt", "5", "told.txt", "6"));

    /**
     * A cycle. In each round a driver asks a hub for a number, and passes it to two workers, which report to the hub. The hub's next reply
     * follows from the first worker's report, and its results from both.
     */
    static final EditedModel CYCLE =
            new EditedModel("""
            package model;

            import idem.api.*;
            import java.util.*;

            public class Main implements Program {
                public interface Start { void start(); }

                public interface Worker { void work(long index); }

                public interface Hub { Future<Reply> index(int round); void report(long amount); void finish(); }

                @Override
                public void wire(Wiring wiring) {
                    String[] knobs = new String(wiring.input().bytes("knobs.txt")).split(" ");
                    Start driver = wiring.declare("driver", Start.class);
                    Hub hub = wiring.declare("hub", Hub.class);
                    Worker first = wiring.create("first", Worker.class, new Multiplier(Long.parseLong(knobs[0]), hub));
                    Worker second = wiring.create("second", Worker.class, new Multiplier(Long.parseLong(knobs[1]), hub));
                    Worker echo = wiring.create("echo", Worker.class, new Echo(knobs[2].equals("echo") ? wiring.publisher("echo*") : null));
                    wiring.define(hub, new Group(knobs[3], knobs[4].equals("file") ? wiring.input().file("rates.txt") : null,
                            wiring.sender(driver), wiring.sender(first), wiring.sender(second), wiring.publisher("round*")));
                    wiring.define(driver, () -> {
                        for (int round = 0; round < 6; round++) {
                            Reply reply = hub.index(round).get();
                            long index = reply.index() + (reply.file() == null ? 0 : reply.file().read(0, 1)[0]);
                            for (Worker worker : new Worker[] {first, second, echo}) {
                                worker.work(index);
                            }
                        }
                        hub.finish();
                    });
                    driver.start();
                }
            }

            record Reply(long index, InputFile file) {}

            final class Multiplier implements Main.Worker {
                final long factor;
                final Main.Hub hub;

                Multiplier(long factor, Main.Hub hub) { this.factor = factor; this.hub = hub; }

                public void work(long index) { hub.report(index * factor); }
            }

            final class Echo implements Main.Worker {
                final Publisher results;
                int round;

                Echo(Publisher results) { this.results = results; }

                public void work(long index) {
                    if (results != null) {
                        results.publish("echo" + round++, "" + index);
                    }
                }
            }

            final class Group implements Main.Hub, Selective {
                final String habit;
                final InputFile file;
                final Sender driver, first, second;
                final Publisher results;
                final List<Long> reports = new ArrayList<>();
                boolean isDone;

                Group(String habit, InputFile file, Sender driver, Sender first, Sender second, Publisher results) {
                    this.habit = habit; this.file = file; this.driver = driver; this.first = first; this.second = second;
                    this.results = results;
                }

                public Sender nextSender() { return isDone ? null : driver; }

                public Future<Reply> index(int round) {
                    if (round > 0 || habit.equals("early")) {
                        gather();
                    }
                    isDone = habit.equals("quits") && round == 3;
                    long index = 1 + (reports.isEmpty() ? 0 : reports.get(reports.size() - 2) % 1000);
                    return Future.of(new Reply(index + (habit.equals("last") && round == 5 ? 1 : 0), file));
                }

                public void report(long amount) { reports.add(amount); }

                public void finish() { gather(); }

                void gather() {
                    Idem.serve(first);
                    Idem.serve(second);
                    results.publish("round" + reports.size(), "Reports: " + reports);
                }
            }
            """, Map.of("knobs.txt", "3 5 quiet plain none", "rates.txt", "5"));

    /**
     * A source that sends to each of the deals that {@code deals.txt} names, which report to a total. Its habit decides what else an
     * inserted deal changes for the others.
     */
    static final EditedModel FAN =
            new EditedModel("""
            package model;

            import idem.api.*;
            import java.util.*;

            public class Main implements Program {
                public interface Start { void start(); }

                public interface Deal extends Merged { void loss(int period, long amount); void rates(int period, InputFile file); }

                public interface Total extends Merged { void add(int period, long amount); }

                @Override
                public void wire(Wiring wiring) {
                    String habit = new String(wiring.input().bytes("habit.txt"));
                    InputFile rates = wiring.input().file("rates.txt");
                    Start source = wiring.declare("source", Start.class);
                    Total total = wiring.declare("total", Total.class);
                    List<Deal> deals = new ArrayList<>();
                    for (String name : new String(wiring.input().bytes("deals.txt")).split(" ")) {
                        Deal deal = wiring.create(name, Deal.class, new Contract(name.hashCode(), total));
                        wiring.create("late-" + name, Start.class, () -> deal.loss(40, 1)).start();
                        deals.add(deal);
                    }
                    wiring.define(total, new Sum(wiring.publisher("sum*")));
                    wiring.define(source, () -> {
                        int count = deals.size();
                        for (int period = 0; period < 30 + (habit.equals("more") ? count : habit.equals("fewer") ? -count : 0); period++) {
                            for (Deal deal : deals) {
                                deal.loss(period, habit.equals("amount") && period == 29 ? count : period);
                                deal.rates(period, rates);
                                deal.mark(period + 1);
                            }
                        }
                        deals.forEach(deal -> deal.mark(habit.equals("mark") && count > 5 && deal.equals(deals.get(0)) ? 39 : 50));
                    });
                    source.start();
                }
            }

            final class Contract implements Main.Deal {
                final Main.Total total;
                long sum;

                Contract(long sum, Main.Total total) { this.sum = sum; this.total = total; }

                public void rates(int period, InputFile file) { sum += file.read(0, 1)[0]; }

                public void loss(int period, long amount) {
                    sum = 31 * sum + amount;
                    if (period == 40) {
                        total.add(0, sum);
                        total.close();
                    }
                }
            }

            final class Sum implements Main.Total {
                final Publisher results;
                int count;

                Sum(Publisher results) { this.results = results; }

                public void add(int period, long amount) { results.publish("sum" + count++, "" + amount); }
            }
            """, Map.of("deals.txt", "a b c d e", "habit.txt", "plain", "rates.txt", "5"));

    /** The same with long requests, of which one word may show the number of deals. Each deal's name has its terms after a colon. */
    static final EditedModel WIDE_FAN = new EditedModel("""
            package model;

            import idem.api.*;
            import java.util.*;

            public class Main implements Program {
                public interface Start { void start(); }

                public interface Deal { void losses(long[] amounts); }

                @Override
                public void wire(Wiring wiring) {
                    boolean counts = wiring.input().bytes("counts.txt").length > 0;
                    Start source = wiring.declare("source", Start.class);
                    List<Deal> deals = new ArrayList<>();
                    for (String name : new String(wiring.input().bytes("deals.txt")).split(" ")) {
                        long[] sum = {name.hashCode()};
                        deals.add(wiring.create(name.split(":")[0], Deal.class, amounts -> sum[0] += Arrays.hashCode(amounts)));
                    }
                    wiring.define(source, () -> {
                        for (int period = 0; period < 30; period++) {
                            long[] amounts = new SplittableRandom(period).longs(500).toArray();
                            amounts[77] = counts && period == 29 ? deals.size() : 0;
                            deals.forEach(deal -> deal.losses(amounts));
                        }
                    });
                    source.start();
                }
            }
            """, Map.of("deals.txt", "a b c d e f g h", "counts.txt", ""));

    private EditedGraphs() {}
}
