package idem.testkit.simulation;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sends {@code count} blocks of {@code words} from each kind of callback in turn. */
public final class Callbacks implements Program {
    public interface Sink {
        void put(long tag, long[] block);

        void done();
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "count", "words", "constructor", "unheld");
        int count = sizes.get("count", 3, 5);
        long[] block = new Random(1).longs(sizes.get("words", 0, 1)).toArray();
        int unheld = sizes.get("unheld", 0, 3);
        Sink sink = wiring.create("sink", Sink.class, new Digest(wiring.publisher("digest")));
        boolean inConstructor = sizes.get("constructor", 0, 0) == 1;
        wiring.create("source", Floods.Source.class, () -> {
                    if (inConstructor) {
                        Idem.spawn(Floods.Source.class, Pourer::new, count).start();
                    } else {
                        pour(sink, count, unheld, block);
                    }
                    sink.done();
                })
                .start();
    }

    /** A test also calls this as plain Java. */
    static void pour(Sink sink, int count, int unheld, long[] block) {
        List<Integer> list = new ArrayList<>(IntStream.range(0, count).boxed().toList());
        Map<Integer, Integer> map = new HashMap<>();
        list.forEach(number -> map.put(number, -number));
        Consumer<Integer> put = number -> sink.put(number, block);

        list.forEach(put);
        List.copyOf(list).forEach(put);
        Collections.unmodifiableList(list).forEach(put);
        new LinkedList<>(list).forEach(put);
        new HashSet<>(list).forEach(put);
        new TreeSet<>(list).forEach(put);
        map.values().forEach(put);
        map.forEach((key, value) -> sink.put(3L * key + value, block));
        new TreeMap<>(map).descendingMap().forEach((key, value) -> sink.put(3L * key + value, block));
        IntStream.range(0, count).mapToObj(map::get).sorted().forEachOrdered(put);
        IntStream.range(0, count)
                .boxed()
                .peek(put)
                .filter(number -> number % 2 == 0)
                .distinct()
                .forEach(put);
        Stream.iterate(1, number -> number + 2).peek(put).skip(1).limit(count).forEach(put);
        Arrays.stream(new double[count]).forEach(number -> sink.put((long) number, block));
        LongStream numbers = LongStream.rangeClosed(1, count);
        numbers.takeWhile(number -> number != 0).forEach(number -> sink.put(number, block));

        // These stay calls of the JDK's, and so are spooled.
        List<Integer> few = new ArrayList<>(list.subList(0, unheld));
        Collections.unmodifiableList(few.subList(1, unheld)).forEach(put);
        new LinkedList<>(few).reversed().forEach(put);
        new ArrayDeque<>(few).forEach(put);
        few.stream().peek(put).distinct().sorted().forEachOrdered(put);
        new Random(2).longs(unheld).forEach(number -> sink.put(number, block));
        Stream.of(1, 2).flatMap(number -> Stream.of(number, -number).peek(put)).forEach(put);
        try {
            list.forEach(number -> {
                sink.put(number, block);
                list.removeIf(other -> other == 0 && number == count - 2);
            });
        } catch (ConcurrentModificationException _) {
            sink.put(-1, block);
        }
    }

    static long fold(long digest, long tag) {
        return 31 * digest + tag + 1;
    }

    private static final class Pourer implements Floods.Source {
        Pourer(Integer count) {
            Sink sink = Idem.spawn(Sink.class, Drain::new, 0);
            long[] block = new Random(1).longs(Floods.BLOCK_BYTES / Long.BYTES).toArray();
            for (int i = 0; i < count; i++) {
                sink.put(i, block);
            }
        }

        @Override
        public void start() {}
    }

    private static class Drain implements Sink {
        long digest;

        Drain(Integer digest) {
            this.digest = digest;
        }

        @Override
        public void put(long tag, long[] block) {
            digest = fold(digest, tag);
        }

        @Override
        public void done() {}
    }

    private static final class Digest extends Drain {
        private final Publisher results;

        Digest(Publisher results) {
            super(0);
            this.results = results;
        }

        @Override
        public void done() {
            results.publish("digest", Long.toString(digest));
        }
    }
}
