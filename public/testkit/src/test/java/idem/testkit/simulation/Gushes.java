package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends {@code count} blocks of {@code words}, or as many numbers, from one place in which a sender can't be suspended. */
public final class Gushes implements Program {
    public enum Place {
        SUBLIST,
        REVERSED_LIST,
        DEQUE,
        TREE_ENTRIES,
        TREE_VALUES,
        COLLECTION_STREAM,
        RANDOM_STREAM,
        FLAT_MAP,
        REDUCTION,
        CONSTRUCTOR,
        NEXT_SENDER
    }

    private record Load(int count, int words, boolean noise) {}

    public interface Sink {
        void put(long tag, long[] block);

        void put(long tag);

        Future<Long> digest();
    }

    public interface Source {
        Future<Long> digest();
    }

    static Workload workload(Place place, String... sizes) {
        String where = "place=" + List.of(Place.values()).indexOf(place);
        return Workload.sized(
                Gushes.class,
                Stream.concat(Stream.of(where), Arrays.stream(sizes)).toArray(String[]::new));
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "place", "count", "words", "noise");
        Place place = Place.values()[sizes.get("place", 0, 0)];
        var load = new Load(sizes.get("count", 1, 1), sizes.get("words", 0, 0), sizes.get("noise", 0, 0) == 1);
        Publisher results = wiring.publisher("digest");
        Sink sink = wiring.create("sink", Sink.class, new Drain(0));
        Source source = wiring.declare("source", Source.class);
        Floods.Source reader = wiring.create(
                "reader",
                Floods.Source.class,
                () -> results.publish("digest", source.digest().get().toString()));
        wiring.define(source, new Spring(place, load, sink, wiring.sender(reader)));
        reader.start();
    }

    private static IntConsumer sender(Sink sink, Load load) {
        var random = new Random(1);
        long[] block = random.longs(load.words()).toArray();
        return tag -> {
            for (int i = 0; load.noise() && i < block.length; i++) {
                block[i] = random.nextLong();
            }
            if (block.length == 0) {
                sink.put(tag);
            } else {
                sink.put(tag, block);
            }
        };
    }

    private static List<Integer> numbers(int count) {
        return new ArrayList<>(IntStream.range(0, count).boxed().toList());
    }

    private static TreeMap<Integer, Integer> tree(int count) {
        var tree = new TreeMap<Integer, Integer>();
        numbers(count).forEach(number -> tree.put(number, -number));
        return tree;
    }

    private static final class Spring implements Source, Selective {
        private final Place place;
        private final Load load;
        private final Sink sink;
        private final Sender reader;
        private int sent;

        Spring(Place place, Load load, Sink sink, Sender reader) {
            this.place = place;
            this.load = load;
            this.sink = sink;
            this.reader = reader;
        }

        @Override
        public Sender nextSender() {
            IntConsumer put = sender(sink, load);
            while (place == Place.NEXT_SENDER && sent < load.count()) {
                put.accept(sent++);
            }
            return reader;
        }

        @Override
        public Future<Long> digest() {
            IntConsumer put = sender(sink, load);
            int count = load.count();
            switch (place) {
                case SUBLIST -> numbers(count + 1).subList(0, count).forEach(put::accept);
                case REVERSED_LIST ->
                    new LinkedList<>(numbers(count)).reversed().forEach(put::accept);
                case DEQUE -> new ArrayDeque<>(numbers(count)).forEach(put::accept);
                case TREE_ENTRIES -> tree(count).entrySet().forEach(entry -> put.accept(entry.getKey()));
                case TREE_VALUES -> tree(count).values().forEach(put::accept);
                case COLLECTION_STREAM -> numbers(count).stream().forEach(put::accept);
                case RANDOM_STREAM -> new Random(2).ints(count).forEach(_ -> put.accept(sent++));
                case FLAT_MAP ->
                    IntStream.of(count).flatMap(end -> IntStream.range(0, end)).forEach(put);
                case REDUCTION -> sent = IntStream.range(0, count).peek(put).sum();
                case CONSTRUCTOR -> {
                    return Idem.spawn(Source.class, Child::new, load).digest();
                }
                case NEXT_SENDER -> {}
            }
            return sink.digest();
        }
    }

    private static final class Child implements Source {
        private final Sink sink = Idem.spawn(Sink.class, Drain::new, 0);

        Child(Load load) {
            IntConsumer put = sender(sink, load);
            for (int tag = 0; tag < load.count(); tag++) {
                put.accept(tag);
            }
        }

        @Override
        public Future<Long> digest() {
            return sink.digest();
        }
    }

    private static final class Drain implements Sink {
        private long digest;

        Drain(Integer digest) {
            this.digest = digest;
        }

        @Override
        public void put(long tag, long[] block) {
            put(tag + Arrays.hashCode(block));
        }

        @Override
        public void put(long tag) {
            digest = Scramble.mix(digest + tag);
        }

        @Override
        public Future<Long> digest() {
            return Future.of(digest);
        }
    }

    /**
     * Two sources gush to the same two merges, with futures, marks and calls among their requests, and to a child that they
     * then drop. One halts at the end of its callback, and the other also gushes to a receiver that serves none of it.
     */
    public static final class Mixed implements Program {
        private static final int KEYS = 2500;

        public interface Book extends Merged {
            void post(long key, long amount, Future<Long> rate);

            void file(long key, long[] block, Future<Long> rate);
        }

        @Override
        public void wire(Wiring wiring) {
            List<Book> books = Stream.of("left", "right")
                    .map(name -> wiring.create(name, Book.class, new Ledger(name, wiring.publisher(name + "-*"))))
                    .toList();
            Sink deaf = wiring.create("deaf", Sink.class, new Deaf());
            wiring.create("halter", Floods.Source.class, () -> {
                        gush(books);
                        throw new IllegalStateException("it halts with its requests unsent");
                    })
                    .start();
            wiring.create("other", Floods.Source.class, () -> {
                        gush(books);
                        IntConsumer put = sender(deaf, new Load(0, 100, false));
                        new ArrayDeque<>(numbers(1000)).forEach(put::accept);
                    })
                    .start();
        }

        private static void gush(List<Book> books) {
            Sink teller = Idem.spawn(Sink.class, Drain::new, 1);
            Sink dropped = Idem.spawn(Sink.class, Drain::new, 2);
            List<Future<Long>> rates = new ArrayList<>(List.of(teller.digest()));
            new ArrayDeque<>(numbers(KEYS)).forEach(key -> {
                long[] block = new long[20];
                block[key % block.length] = key;
                dropped.put(key, block);
                teller.put(key, block);
                if (key % 100 == 0) {
                    rates.add(teller.digest());
                }
                for (Book book : books) {
                    book.post(key, 3L * key, rates.getLast());
                    book.post(key, 5L * key, rates.getLast());
                    book.file(key, block, rates.getFirst());
                    book.mark(key + 1L);
                }
            });
            for (Book book : books) {
                book.close();
            }
        }

        private static final class Ledger implements Book {
            private final String name;
            private final Publisher results;
            private long total;
            private int filed;

            Ledger(String name, Publisher results) {
                this.name = name;
                this.results = results;
            }

            @Override
            public void post(long key, long amount, Future<Long> rate) {
                total = Scramble.mix(total + amount * rate.get());
            }

            @Override
            public void file(long key, long[] block, Future<Long> rate) {
                post(key, Arrays.hashCode(block), rate);
                if (++filed % 500 == 0) {
                    results.publish(name + "-" + filed, Long.toString(total));
                }
            }
        }

        private static final class Deaf implements Sink, Selective {
            @Override
            public @Nullable Sender nextSender() {
                return null;
            }

            @Override
            public void put(long tag, long[] block) {}

            @Override
            public void put(long tag) {}

            @Override
            public Future<Long> digest() {
                return Future.of(0L);
            }
        }
    }
}
