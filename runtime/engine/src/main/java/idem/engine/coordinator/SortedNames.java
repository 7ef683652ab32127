package idem.engine.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds names by their beginnings. All but the latest are in sorted blocks, in which a name takes little more than its characters. */
final class SortedNames {
    private static final int NAMES_PER_BLOCK = 4096;

    private final List<Block> blocks = new ArrayList<>();
    private final NavigableSet<String> latest = new TreeSet<>();

    /** Takes a name that it does not have. */
    void add(String name) {
        latest.add(name);
        if (latest.size() == NAMES_PER_BLOCK) {
            blocks.add(new Block(latest));
            latest.clear();
        }
    }

    int size() {
        return blocks.size() * NAMES_PER_BLOCK + latest.size();
    }

    Stream<String> startingWith(String prefix) {
        return Stream.concat(
                blocks.stream().flatMap(block -> block.from(prefix).takeWhile(name -> name.startsWith(prefix))),
                latest.tailSet(prefix).stream().takeWhile(name -> name.startsWith(prefix)));
    }

    private static final class Block {
        private final String joined;
        private final int[] starts = new int[NAMES_PER_BLOCK + 1];

        Block(NavigableSet<String> names) {
            joined = String.join("", names);
            int place = 0;
            for (String name : names) {
                starts[place + 1] = starts[place] + name.length();
                place++;
            }
        }

        Stream<String> from(String least) {
            int low = 0;
            for (int high = NAMES_PER_BLOCK; low < high; ) {
                int middle = (low + high) >>> 1;
                if (get(middle).compareTo(least) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return IntStream.range(low, NAMES_PER_BLOCK).mapToObj(this::get);
        }

        private String get(int place) {
            return joined.substring(starts[place], starts[place + 1]);
        }
    }
}
