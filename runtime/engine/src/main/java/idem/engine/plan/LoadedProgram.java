package idem.engine.plan;

import idem.api.spi.InputReader;
import idem.engine.calls.Protocol;
import idem.engine.calls.Values;
import idem.engine.frames.ContinuationContext;
import idem.engine.frames.ResumePoints;
import idem.engine.ports.BlobRef;
import idem.engine.reuse.ProgramCode;
import idem.engine.skipping.Role;
import idem.engine.skipping.Skips;
import idem.engine.skipping.Taping;
import idem.engine.trace.Naming;
import idem.verifier.heap.StaticObjects;
import idem.verifier.logs.LogMessage;
import idem.verifier.program.ObjectIds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A run's program as one node has loaded it. It is immutable, and all the node's shards share it. */
public final class LoadedProgram implements Naming {
    private final Names names;
    private final ProgramClasses classes;
    private final int[] shardOf;
    private final BitSet wiredShards = new BitSet();
    private final int childShards;
    private final int[] firstPack;
    private final int[] lastPack;
    private final GraphRules rules;
    private final Consumer<LogMessage> log;
    private final InputReader input;
    private final Map<String, List<BlobRef>> inputChunks;
    private final boolean isAudited;
    private final @Nullable Taping taping;
    private final @Nullable Skips skips;

    /** The hash of each wired object's name above its id, sorted. Few runs ever need it. */
    private volatile long @Nullable [] idsByName;

    /** Each call with a future asks for its receiver's name, and no object or reference keeps one. Threads may race for a place. */
    private final @Nullable Named[] recentNames = new Named[4096];

    private record Named(int id, String name) {}

    /** Loads a program whose log is dropped, and whose objects read no input. */
    public LoadedProgram(byte[] encodedPlan) {
        this(encodedPlan, _ -> {}, _ -> InputReader.NONE);
    }

    /**
     * Loads a program with its ports, which any worker may call.
     *
     * @param log must not block or throw; a replay repeats messages
     * @param openInput is given {@link Plan#input}
     */
    public LoadedProgram(
            byte[] encodedPlan, Consumer<LogMessage> log, Function<Map<String, List<BlobRef>>, InputReader> openInput) {
        this(encodedPlan, log, openInput, ProgramClasses::new);
    }

    LoadedProgram(
            byte[] encodedPlan,
            Consumer<LogMessage> log,
            Function<Map<String, List<BlobRef>>, InputReader> openInput,
            Function<Plan, ProgramClasses> classesOf) {
        this.log = log;
        Plan plan = Plan.decode(encodedPlan);
        names = plan.names();
        classes = classesOf.apply(plan);
        shardOf = plan.shardOf();
        IntStream.of(shardOf).forEach(wiredShards::set);
        childShards = plan.childShards();
        firstPack = plan.firstPack();
        lastPack = plan.lastPack();
        rules = new GraphRules(plan);
        isAudited = plan.isAudited();
        taping = plan.taping();
        skips = plan.skips();
        inputChunks = plan.input();
        input = openInput.apply(plan.input());
    }

    /** Passes on a message that the calling thread's program code has just written. */
    public void log(
            LogMessage.Author author,
            long number,
            long request,
            String label,
            String text,
            @Nullable Throwable thrown) {
        if (thrown != null) {
            ContinuationContext.current().addCallers(thrown);
        }
        log.accept(LogMessage.of(author, number, request, label, text, thrown));
    }

    /** Returns the shard of an object. The wiring counts as living on the first, which is home to its futures. */
    public int shardOf(long id) {
        if (ObjectIds.isChild(id)) {
            return (int) (id % childShards);
        }
        return id == ObjectIds.WIRING ? 0 : shardOf[(int) id];
    }

    /** Says whether all the wired objects are on one node. */
    public boolean isOnOneNode(IntUnaryOperator nodeOfShard) {
        return IntStream.of(shardOf)
                .allMatch(shard -> nodeOfShard.applyAsInt(shard) == nodeOfShard.applyAsInt(shardOf[0]));
    }

    /** Picks, from all of a run's packs, those that hold a shard's initial state. */
    public <T> List<T> packsOf(int shard, List<T> packs) {
        return packs.subList(firstPack[shard], lastPack[shard] + 1);
    }

    /** Lists the shards from whose first images one takes its objects. */
    public int[] imagesFor(int shard) {
        return skips == null ? new int[] {shard} : skips.imagesFor(shard, shardOf);
    }

    /** Says whether the object that has a name with this hash may start a task or read a tape. It errs towards yes. */
    public IntPredicate mayAskCache() {
        if (skips == null) {
            return _ -> true;
        }
        var hashes = new BitSet();
        for (int id = 0; id < names.size(); id++) {
            if (skips.roleOf(id) != Role.ABSENT) {
                hashes.set((char) names.get(id).hashCode());
            }
        }
        return hash -> hashes.get((char) hash);
    }

    /** Returns the empty string for a child or the wiring. */
    public String wiredName(long id) {
        return isWired(id) ? nameOf(id) : "";
    }

    @Override
    public boolean isWired(long id) {
        return id >= 0 && id < names.size();
    }

    @Override
    public String nameOf(long wiredId) {
        int place = (int) wiredId % recentNames.length;
        Named recent = recentNames[place];
        if (recent == null || recent.id != wiredId) {
            recent = new Named((int) wiredId, names.get((int) wiredId));
            recentNames[place] = recent;
        }
        return recent.name;
    }

    /** Finds the wired object of that name. */
    public OptionalLong idOf(String name) {
        long[] index = idsByName;
        if (index == null) {
            index = IntStream.range(0, names.size())
                    .mapToLong(id -> (long) names.get(id).hashCode() << Integer.SIZE | id)
                    .sorted()
                    .toArray();
            idsByName = index;
        }
        int found = Arrays.binarySearch(index, (long) name.hashCode() << Integer.SIZE);
        return Arrays.stream(index, found < 0 ? ~found : found, index.length)
                .takeWhile(entry -> entry >> Integer.SIZE == name.hashCode())
                .map(entry -> (int) entry)
                .filter(id -> nameOf(id).equals(name))
                .findFirst();
    }

    @Override
    public int numberOf(Class<?> type) {
        return Math.max(-1, Collections.binarySearch(classes.names, type.getName()));
    }

    @Override
    public String classNumbered(int number) {
        return shortName(classes.names.get(number));
    }

    /** Returns a class's name as reports show it. */
    public static String shortName(String className) {
        return className.substring(className.lastIndexOf('.') + 1).replace('$', '.');
    }

    public boolean hasWiredObjectsIn(int shard) {
        return wiredShards.get(shard);
    }

    public List<String> namesIn(int shard) {
        return IntStream.range(0, shardOf.length)
                .filter(id -> shardOf[id] == shard)
                .mapToObj(names::get)
                .toList();
    }

    public boolean isAudited() {
        return isAudited;
    }

    public @Nullable Taping taping() {
        return taping;
    }

    public @Nullable Skips skips() {
        return skips;
    }

    /** Returns what the keys of the tapes that it writes or reads begin with. */
    public byte[] tapeSalt() {
        return skips != null ? skips.salt() : taping != null ? taping.salt() : new byte[0];
    }

    public boolean isMuted(long id) {
        return skips != null && skips.isMuted(id);
    }

    public boolean isSkipped(long id) {
        return skips != null && skips.isSkipped(id);
    }

    public InputReader input() {
        return input;
    }

    /** Returns {@link Plan#input}. */
    public Map<String, List<BlobRef>> inputChunks() {
        return inputChunks;
    }

    public ProgramCode code() {
        return classes.code;
    }

    /** Keeps its classes from later runs. After an error, the JVM may remember for good that it failed to link one. */
    public void retireClasses() {
        classes.retire();
    }

    public StaticObjects statics() {
        return classes.statics;
    }

    public GraphRules rules() {
        return rules;
    }

    public Values values() {
        return classes.protocols.values();
    }

    public ResumePoints resumePoints() {
        return classes.resumePoints;
    }

    public Protocol protocol(Class<?> type) {
        return classes.protocols.of(type);
    }

    public Class<?> classNamed(String name) {
        return classes.named(name);
    }
}
