package idem.cluster.local;

import idem.cluster.node.memory.SmallHeapMode;
import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The options that suit a node's JVM, whether a local cluster or the launcher starts it. */
public final class NodeJvm {
    /** Below this, a collection is too short to be worth sharing among threads. */
    private static final int PARALLEL_HEAP_MIB = 256;

    /** Below this, a node is one of many on its machine, and staying small matters more than pauses do. */
    static final int ROOMY_HEAP_MIB = 1024;

    private static final int MANY_CORES = 4;
    private static final int MOST_COMPILER_THREADS = 15;

    private static final int COMPRESSED_HEAP_MIB = 31 << 10;
    private static final int FIRST_HEAP_MIB_PER_CORE = 768;

    /** Memory is several times slower when it is first touched, so a young generation should soon be used again. */
    private static final int YOUNG_MIB_PER_CORE = 64;

    private static final int LEAST_YOUNG_MIB = 192;

    /** But each collection holds up the other nodes too, and takes longer in a large heap. See journal/the-whole-process.md. */
    private static final int HEAP_PER_YOUNG = 5;

    private static final int MOST_YOUNG_MIB_PER_CORE = 512;

    /** What a node with one core touches as it starts, if it has its machine to itself, and if it is one of several. */
    private static final int OWN_TOUCHED_MIB = 1792;

    private static final int LOCAL_TOUCHED_MIB = 320;

    /** Touching more would delay a restart by many seconds. */
    private static final int MOST_TOUCHED_MIB = 16 << 10;

    private static final int SERVER_FIRST_HEAP_MIB = 128;
    private static final int SERVER_YOUNG_MIB = 256;

    private static final Pattern SHAPES_THE_HEAP = Pattern.compile(
            "-Xm[sn].*|-XX:[+-]?(Use\\w+GC|AlwaysPreTouch|UseTransparentHugePages|\\w*(NewSize|Tenuring|Survivor|InitialRAM|InitialHeap|MinHeap)\\w*)(=.*)?");

    private static final List<String> ALWAYS = List.of(
            // Making a method suspendable can take it over the size at which the JIT gives up.
            "-XX:-DontCompileHugeMethods",
            // Only optimized callers use the processor's SHA instructions, and these two are quick to compile.
            "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.SHA2::implCompress,0.01",
            "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.DigestBase::implCompressMultiBlock0,0.01",
            // Compiled together with all that they call, these would hold up hotter methods for seconds.
            "-XX:CompileCommand=dontinline,idem.engine.links.Links::*",
            "-XX:CompileCommand=dontinline,idem.engine.shard.Shard::*",
            "-XX:CompileCommand=dontinline,idem.engine.shard.Slices::*",
            "-XX:CompileCommand=dontinline,idem.engine.shard.Checkpointer::*",
            "-XX:CompileCommand=dontinline,idem.engine.shard.Pinner::*",
            "-XX:CompileCommand=dontinline,idem.engine.channels.BatchAssembler::send",
            "-XX:CompileCommand=dontinline,idem.engine.channels.BatchWriter::end",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.StreamWriter::makeRoom",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.ChunkName::of",
            "-XX:CompileCommand=dontinline,idem.engine.trace.Chain::*",
            "-XX:CompileCommand=dontinline,idem.engine.trace.TimeSheet::add*",
            "-XX:CompileCommand=dontinline,idem.engine.serving.RunServer::serve",
            "-XX:CompileCommand=dontinline,idem.engine.serving.Server::conclude",
            "-XX:CompileCommand=dontinline,idem.engine.serving.Server::carryOn",
            "-XX:CompileCommand=dontinline,idem.engine.serving.Server::serveEntry",
            "-XX:CompileCommand=dontinline,idem.engine.serving.ShardExternals::*",
            "-XX:CompileCommand=dontinline,idem.engine.serving.PopulationImage::*",
            "-XX:CompileCommand=dontinline,idem.engine.tasks.TaskRunner::run*",
            "-XX:CompileCommand=dontinline,idem.engine.tasks.TaskQueue::conclude",
            "-XX:CompileCommand=dontinline,idem.engine.futures.FutureTable::reply",
            "-XX:CompileCommand=dontinline,idem.engine.channels.Merge::next",
            "-XX:CompileCommand=dontinline,idem.engine.channels.ChannelTable::reviewCredit",
            "-XX:CompileCommand=dontinline,idem.engine.trace.TimeSheet::look",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.GraphWriter::writeReference",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.GraphWriter::writeHead",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.GraphReader::readReference",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.ValueWriter::writeString",
            "-XX:CompileCommand=dontinline,idem.engine.snapshot.ChunkWriter::admit",
            // Or the program's code is compiled again in each of the engine's methods that lead to it.
            "-XX:CompileCommand=dontinline,*-Protocol::serve*",
            "-XX:CompileCommand=dontinline,*-Protocol::dispatch",
            // With its slow path in it, a stub would be too large to inline into a program's loop.
            "-XX:CompileCommand=dontinline,idem.engine.calls.Stub::askOutlet",
            // Less than half the usual. Inlining what is already compiled doubled the time spent compiling, for no
            // gain.
            "-XX:InlineSmallCode=1000",
            // Twice the usual. A program's loops are inlined among its sends, and reload what no longer fits in
            // registers.
            "-XX:LoopUnrollLimit=120",
            // Netty would take a stack trace for one buffer in 128.
            "-Dio.netty.leakDetection.level=disabled",
            // Loading classes would otherwise cause a full collection early in the first run.
            "-XX:MetaspaceSize=128m",
            // A third of the usual, since a method that is hot by its loops runs slowly until it has had this many
            // calls.
            "-XX:Tier4MinInvocationThreshold=200");

    /** Ten times the usual. What is hot still gets there at once, and no longer queues behind what is lukewarm. */
    private static final List<String> HIGH_THRESHOLDS = List.of(
            "-XX:Tier4InvocationThreshold=50000",
            "-XX:Tier4CompileThreshold=150000",
            "-XX:Tier4BackEdgeThreshold=400000");

    /** So many threads lose more in fighting over a profile's counters than compiling costs. See {@code journal/a-node-of-many-cores.md}. */
    private static final int CORES_FOR_USUAL_THRESHOLDS = 16;

    /**
     * Several threads run this code at once, and until it is optimized they fight over its profile's counters. The names are whole,
     * since the JVM would search for each wildcard's text whenever the counter of any method overflowed.
     */
    private static final List<String> SHARED_SNAPSHOTS = Stream.of(
                    "Admission",
                    "Admission$Admitter",
                    "Admission$Newcomers",
                    "ArrayPage",
                    "Column",
                    "Column$OfPrimitives",
                    "Column$OfReferences",
                    "FieldPage",
                    "Frontier",
                    "Frontier$Feed",
                    "IdentityHashes",
                    "IntList",
                    "MarkAndSweep",
                    "MarkAndSweep$Marker",
                    "ObjectTable",
                    "Page",
                    "PagedGraph",
                    "Prefetcher",
                    "PrimitiveArrayPage",
                    "PrimitiveField",
                    "References",
                    "StringPage",
                    "ValueReader",
                    "ValueWriter")
            .map(name -> "-XX:CompileCommand=CompileThresholdScaling,idem.engine.snapshot." + name + "::*,0.05")
            .toList();

    private static final List<String> CROWDED = List.of(
            // There is too little work to repay the optimizing compiler.
            OptimizingCompiler.OPTION_WITHOUT,
            // The heap grows only for what stays alive.
            "-Xms16m",
            "-Xmn6m",
            "-XX:MinHeapFreeRatio=15",
            "-XX:+UnlockDiagnosticVMOptions",
            // Classes that are mapped at a random address can't share their pages with other processes.
            "-XX:ArchiveRelocationMode=0",
            // Linux often allows 32,768 threads in all.
            "--finalization=disabled",
            // Netty's pooled buffers come in chunks of megabytes.
            "-Dio.netty.allocator.type=unpooled");

    private static final String TOUCHING = "-XX:+AlwaysPreTouch";

    private NodeJvm() {}

    /**
     * Returns the options for a large cluster's voter that starts again. It runs no shards, and after a power cut the whole cluster would wait
     * for the slowest voter to touch its heap. See journal/a-leader-under-overload.md.
     */
    public static List<String> sparedVoterOptions(int heapMiB, int cores, List<String> chosen) {
        List<String> options = new ArrayList<>(options(heapMiB, cores, true, chosen));
        if (!chosen.contains(TOUCHING)) {
            options.remove(TOUCHING);
        }
        return options;
    }

    /**
     * Returns the options for a server whose {@link AttachedWorker} gets the usual ones. Its heap may grow as large, since a ledger that fitted
     * into one process must still do so. But it starts small, and its collector works in short pauses, long before the heap is at its limit.
     */
    public static List<String> serverOptions(int heapMiB, int cores, boolean ownMachine, List<String> chosen) {
        List<String> usual = options(heapMiB, cores, ownMachine, chosen);
        List<String> options = new ArrayList<>(usual.stream()
                .filter(SHAPES_THE_HEAP.asMatchPredicate().negate())
                .toList());
        options.addAll(List.of(
                "-XX:+UseG1GC",
                "-Xms" + Math.min(heapMiB / 2, SERVER_FIRST_HEAP_MIB) + "m",
                "-XX:MaxNewSize=" + Math.min(heapMiB / 2, SERVER_YOUNG_MIB) + "m",
                "-XX:G1HeapRegionSize=4m",
                "-XX:ParallelGCThreads=" + Math.min(cores, MANY_CORES),
                "-XX:GCTimeRatio=4",
                "-XX:MinHeapFreeRatio=20",
                "-XX:MaxHeapFreeRatio=50"));
        List<String> workers = new ArrayList<>(ownMachine ? List.of("-Xss8m") : sharingOptions(cores));
        workers.addAll(usual);
        options.add(AttachedWorker.optionFor(workers));
        return options;
    }

    /** Returns what a JVM needs besides if it is one of several nodes on its machine. */
    static List<String> sharingOptions(int cores) {
        return List.of(
                "-XX:ActiveProcessorCount=" + cores,
                // A killed JVM would leave its statistics behind in the temporary folder.
                "-XX:-UsePerfData");
    }

    /** Returns the usual options, and then {@code chosen}, which override them. */
    public static List<String> options(int heapMiB, int cores, boolean ownMachine, List<String> chosen) {
        List<String> options = new ArrayList<>(JvmSettings.OPTIONS);
        options.addAll(ALWAYS);
        if (cores < CORES_FOR_USUAL_THRESHOLDS) {
            options.addAll(HIGH_THRESHOLDS);
        }
        if (cores > 1) {
            options.addAll(SHARED_SNAPSHOTS);
        }
        if (cores >= MANY_CORES && heapMiB >= ROOMY_HEAP_MIB) {
            // Two in three are C2's, so one for each core. Workers get little done while its queue holds their hot
            // code.
            options.add("-XX:CICompilerCount=" + Math.min(cores * 3 / 2, MOST_COMPILER_THREADS));
        }
        options.add("-Xmx" + heapMiB + "m");
        boolean ownCollector = chosen.stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"));
        if (!ownCollector) {
            options.add(cores > 1 && heapMiB >= PARALLEL_HEAP_MIB ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC");
        }
        options.addAll(
                heapMiB < ROOMY_HEAP_MIB || ownCollector
                        ? List.of("-Xms" + Math.min(heapMiB / 4, 256 * cores) + "m")
                        : roomy(heapMiB, cores, ownMachine));
        if (SmallHeapMode.isCrowded(heapMiB)) {
            options.addAll(CROWDED);
        } else if (offersHugePages()) {
            options.add("-XX:+UseTransparentHugePages");
        }
        // A cache holds compressed references, and the JVM refuses to be given two archives.
        if (heapMiB < COMPRESSED_HEAP_MIB
                && chosen.stream().noneMatch(option -> option.matches("-X(X:AOT|X:Shared|share).*"))) {
            StartCache.ofThisBuild()
                    .flatMap(cache -> cache.forNode(SmallHeapMode.isCrowded(heapMiB)))
                    .ifPresent(cache -> options.addAll(cache.optionsToUse()));
        }
        options.addAll(chosen);
        if (OptimizingCompiler.isSwitchedOff()) {
            options.add(OptimizingCompiler.OPTION_WITHOUT);
        }
        return options;
    }

    /** A heap that starts small grows by full collections, and a pause on one node soon holds up all the others. */
    private static List<String> roomy(int heapMiB, int cores, boolean ownMachine) {
        List<String> options =
                new ArrayList<>(cores == 1 ? oneCoreHeap(heapMiB, ownMachine) : sharedHeap(heapMiB, cores, ownMachine));
        if (cores == 1 || ownMachine) {
            // On a new machine, most of a long pause goes on touching memory for the first time.
            options.add(TOUCHING);
        }
        // What survives for longer is state, or an array that will be used again. One core's collections are closer
        // together.
        options.add("-XX:MaxTenuringThreshold=" + (cores == 1 ? 2 : 1));
        // Or the survivors of a young generation that grows could take two thirds of it.
        options.add("-XX:MinSurvivorRatio=8");
        return options;
    }

    /**
     * One core collects alone. Among hundreds of such nodes one is always collecting, so the pauses must be short. Nearly
     * all of a long one goes on touching the memory that the heap grows by.
     */
    private static List<String> oneCoreHeap(int heapMiB, boolean ownMachine) {
        int touchedMiB = ownMachine ? touchedMiB(heapMiB, 1) : LOCAL_TOUCHED_MIB;
        return List.of("-Xms" + touchedMiB + "m", "-Xmn40m", "-XX:MinHeapFreeRatio=10");
    }

    /**
     * A node that shares its machine touches no memory beforehand, and a light program would spend more on touching a large young
     * generation than on collecting a small one. So that grows only while collections take over a twentieth of the time.
     */
    private static List<String> sharedHeap(int heapMiB, int cores, boolean ownMachine) {
        int leastYoungMiB = Math.min(heapMiB / 5, Math.max(LEAST_YOUNG_MIB, YOUNG_MIB_PER_CORE * cores));
        int mostYoungMiB = Math.clamp(heapMiB / HEAP_PER_YOUNG, leastYoungMiB, MOST_YOUNG_MIB_PER_CORE * cores);
        boolean grows = !ownMachine && leastYoungMiB < mostYoungMiB;
        int firstMiB = Math.min(heapMiB / 5 * 4, FIRST_HEAP_MIB_PER_CORE * cores);
        return List.of(
                "-Xms" + (ownMachine ? Math.max(firstMiB, touchedMiB(heapMiB, cores)) : firstMiB) + "m",
                "-XX:NewSize=" + (grows ? leastYoungMiB : mostYoungMiB) + "m",
                "-XX:MaxNewSize=" + mostYoungMiB + "m",
                grows ? "-XX:GCTimeRatio=19" : "-XX:-UseAdaptiveSizePolicy");
    }

    private static int touchedMiB(int heapMiB, int cores) {
        return Math.min(heapMiB / 3 * 2, Math.min(OWN_TOUCHED_MIB * cores, MOST_TOUCHED_MIB));
    }

    /** Asking for them where there are none is a warning on Linux, and an error elsewhere. */
    private static boolean offersHugePages() {
        try {
            return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
                    .contains("[never]");
        } catch (IOException none) {
            return false;
        }
    }
}
