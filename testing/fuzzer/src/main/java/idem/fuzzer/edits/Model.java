package idem.fuzzer.edits;

import idem.testkit.simulation.Dice;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One version of a random program with its input: a seed, and the edits that have been made since. */
final class Model {
    enum Part {
        CODE,
        SETTINGS,
        FILES,
        GRAPH,
        TERMS
    }

    record Edit(Part part, int gene) {
        @Override
        public String toString() {
            return part + " " + gene;
        }
    }

    private static final List<Part> PARTS_TO_EDIT = List.of(
            Part.CODE, Part.CODE, Part.CODE, Part.SETTINGS, Part.FILES, Part.GRAPH, Part.GRAPH, Part.TERMS, Part.TERMS);

    private static final List<Part> PARTS_OF_PLAIN_GRAPHS = List.of(
            Part.GRAPH,
            Part.GRAPH,
            Part.GRAPH,
            Part.GRAPH,
            Part.TERMS,
            Part.SETTINGS,
            Part.CODE,
            Part.CODE,
            Part.FILES);

    final List<Edit> edits;
    final String source;
    final Map<String, String> input = new TreeMap<>();

    private final long seed;
    private final Map<Part, Genes> genes = new EnumMap<>(Part.class);

    Model(long seed, List<Edit> edits) {
        this.seed = seed;
        this.edits = edits;
        var seeds = new Dice(seed);
        source = sharedSource() + new ModelCode(seeds.anyLong(), genes(Part.CODE, seeds)).write();
        input.putAll(ModelInput.files(genes(Part.FILES, seeds)));
        input.put("settings.csv", ModelInput.settings(genes(Part.SETTINGS, seeds), isPlain()));
        input.put(
                "nodes.csv",
                ModelInput.nodes(seeds.anyLong(), genes(Part.GRAPH, seeds), genes(Part.TERMS, seeds), isPlain()));
    }

    Model edited(Dice dice) {
        Part part = dice.pick(isPlain() ? PARTS_OF_PLAIN_GRAPHS : PARTS_TO_EDIT);
        var edit = new Edit(part, Objects.requireNonNull(genes.get(part)).pick(dice));
        return new Model(seed, Stream.concat(edits.stream(), Stream.of(edit)).toList());
    }

    /** Few objects can be skipped or probed in the other models, where most edits come round a cycle or reach a future. */
    private boolean isPlain() {
        return seed % 3 == 0;
    }

    private Genes genes(Part part, Dice seeds) {
        var made = new Genes(
                seeds.anyLong(),
                edits.stream().filter(edit -> edit.part == part).map(Edit::gene).toList());
        genes.put(part, made);
        return made;
    }

    private static String sharedSource() {
        try (InputStream in = Objects.requireNonNull(Model.class.getResourceAsStream("Main.java.txt"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
