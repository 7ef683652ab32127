package idem.testkit.simulation;

import idem.api.Input;
import idem.api.Program;
import idem.examples.braid.Braid;
import idem.examples.catloss.CatLoss;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.hello.Hello;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tangle.Tangle;
import idem.examples.transpose.Transpose;
import idem.examples.tree.Tree;
import idem.oasis.Oasis;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A bundled example at a tiny size, and how to name it to {@code ./idem}. */
public record Workload(Class<? extends Program> program, Input input, String options) {
    public static List<Workload> examples() {
        return List.of(
                sized(Hello.class),
                inFolder(CatLoss.class, "catloss"),
                inFolder(Oasis.class, "oasis"),
                sized(Fanout.class, "holders=12", "forwarders=4", "value_bytes=70000", "work=100000"),
                sized(Tally.class, "senders=5", "requests=3000", "state_mib=1", "reports=10"),
                sized(Stencil.class, "width=3", "height=3", "steps=30", "report_every=3"),
                sized(Tree.class, "below=1200", "leaf=20"),
                sized(Transpose.class, "bands=3", "rows=20", "rounds=4"),
                sized(Scenarios.class, "portfolios=6", "instruments=40", "days=6"),
                sized(Firehose.class, "requests=9000", "futures=600", "work=5"));
    }

    public static Workload example(String name) {
        return examples().stream()
                .filter(workload -> workload.toString().startsWith(name))
                .findFirst()
                .orElseThrow();
    }

    public static Workload tangle(long seed) {
        return sized(Tangle.class, "seed=" + seed);
    }

    static Workload strangers() {
        return sized(Strangers.class);
    }

    static Workload braid(long seed) {
        return sized(Braid.class, "seed=" + seed);
    }

    static Workload tangleWithTasks(long seed) {
        return sized(Tangle.class, "seed=" + seed, "task_odds=3");
    }

    /** The main job with so many samples that its policies lag. */
    static Workload laggingCatLoss() {
        return inFolder(CatLoss.class, "lagging-catloss");
    }

    /** Gives a program the rows of its {@code settings.csv}, each as {@code key=value}. */
    public static Workload sized(Class<? extends Program> program, String... settings) {
        String rows =
                Stream.of(settings).map(row -> row.replace('=', ',') + "\n").collect(Collectors.joining());
        return new Workload(
                program,
                MemoryInput.ofText(Map.of("settings.csv", "key,value\n" + rows)),
                Stream.of(settings).map(row -> " --set " + row).collect(Collectors.joining()));
    }

    private static Workload inFolder(Class<? extends Program> program, String name) {
        Path folder = Path.of("src/test/inputs", name);
        return new Workload(program, new FolderInput(folder), " --input testkit/" + folder);
    }

    public Subject subject() {
        return new Subject(() -> Verifier.check(ProgramSource.ofClass(program), input));
    }

    @Override
    public String toString() {
        return program.getSimpleName().toLowerCase(Locale.ROOT) + options;
    }
}
