package idem.bench.jobs;

import idem.api.Program;
import idem.examples.auction.Auction;
import idem.examples.catloss.CatLoss;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tangle.Tangle;
import idem.examples.transpose.Transpose;
import idem.examples.tree.Tree;
import idem.examples.turnover.Turnover;
import idem.examples.turns.Arbiter;
import idem.examples.turns.Rally;
import idem.examples.turns.Ring;
import idem.workloads.Expected;
import idem.workloads.Generator;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What can be run by name. Each of the smaller programs is sized to take some seconds. */
public enum Workload {
    SMALL(Size.SMALL),
    MEDIUM(Size.MEDIUM),
    EVENING(Size.EVENING),
    FLOOD(Size.FLOOD),
    NIGHT(Size.NIGHT),
    TENFOLD(Size.TENFOLD),
    MILLION_SHORT(Size.MILLION_SHORT),
    MILLION(Size.MILLION),
    TREE(Tree.class, "root", "report", "below,30000000", "leaf,1000"),
    STENCIL(Stencil.class, "cell-0-0", "observer", "width,64", "height,64", "steps,2000", "report_every,50"),
    TALLY(Tally.class, "till-0", "ledger", "senders,64", "requests,40000000", "state_mib,64", "reports,400"),
    TURNOVER(Turnover.class, "office", "office", "shops,8", "sales,40000000", "customers,5000000", "reports,400"),
    FANOUT(Fanout.class, "origin", "source", "holders,50000", "forwarders,1000", "value_bytes,100000", "work,0"),
    FIREHOSE(Firehose.class, "producer", "consumer", "requests,10000000", "futures,10000000"),
    RALLY(Rally.class, "callee", "caller", "rounds,5000000"),
    RING(Ring.class, "station-0", "station-15", "stations,16", "rounds,625000"),
    ARBITER(Arbiter.class, "client-0", "arbiter", "clients,8", "rounds,500000"),
    AUCTION(Auction.class, "market-0", "auctioneer", "bidders,400", "markets,32", "rounds,3000"),
    TRANSPOSE(Transpose.class, "band-0", "observer", "bands,32", "rows,362", "rounds,12", "sweeps,2"),
    SCENARIOS(
            Scenarios.class,
            "market-0",
            "desk",
            "markets,16",
            "portfolios,1000",
            "instruments,5000",
            "paths,50",
            "days,100"),
    /** A random program, which its setting {@code seed} draws. It is small, and there for faults rather than timing. */
    TANGLE(Tangle.class, "player-0", "player-1", "seed,1");

    private static final String SETTINGS = "settings.csv";
    private static final String POLICIES = "policies.csv";

    private final Class<? extends Program> program;
    private final @Nullable Size size;
    private final String busyObject;
    private final String publisher;
    private final String settings;

    Workload(Size size) {
        this.program = CatLoss.class;
        this.size = size;
        this.busyObject = "book-0";
        this.publisher = "group";
        this.settings = "";
    }

    Workload(Class<? extends Program> program, String busyObject, String publisher, String... settings) {
        this.program = program;
        this.size = null;
        this.busyObject = busyObject;
        this.publisher = publisher;
        this.settings = "key,value\n" + String.join("\n", settings) + "\n";
    }

    /** Writes the whole input into {@code folder}, with {@code changes} to its settings. */
    public Job prepare(long seed, Map<String, String> changes, Path folder) throws IOException {
        return prepare(new Variant(seed, changes, 1, false), folder);
    }

    public Job prepare(Variant variant, Path folder) throws IOException {
        Path file = Files.createDirectories(folder).resolve(SETTINGS);
        if (size == null) {
            Files.writeString(file, settings);
        } else {
            Generator.write(size, variant.seed(), folder);
            PolicyFile.thin(folder.resolve(POLICIES), variant);
        }
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        variant.changes().forEach((key, value) -> {
            lines.removeIf(line -> line.startsWith(key + ","));
            lines.add(key + "," + value);
        });
        Files.write(file, lines);
        return new Job(
                program,
                folder,
                size == null ? busyObject : PolicyFile.largestBook(folder.resolve(POLICIES)),
                publisher);
    }

    /** Finds the right answer to a job that {@link #prepare} made from the same arguments. It can take minutes. */
    public Answer answer(Variant variant, Job job, Answers answers) throws IOException {
        if (size == null) {
            return answers.ofReference(job);
        }
        Optional<Expected> recorded = Expected.recorded(size, variant.seed()).filter(_ -> variant.isAsGenerated());
        return recorded.isPresent() ? Answers.from(recorded.get()) : answers.ofPlainLoop(job.input());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
