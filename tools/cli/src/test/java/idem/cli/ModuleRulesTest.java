package idem.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.reflect.Field;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The order of the modules. It is tested here because the command is the one module that sees all the others. */
class ModuleRulesTest {
    private static final JavaClasses IDEM = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("idem");

    private static final Pattern REAL = Pattern.compile(String.join(
            "|",
            "System\\.(nanoTime|currentTimeMillis)",
            "java\\.time\\.\\w+\\.now",
            "Thread\\.(<init>|sleep|of|start)",
            "Executors\\.",
            "PoolExecutor\\.<init>",
            "ThreadLoop\\.",
            "LockSupport\\.",
            "orTimeout|completeOnTimeout|delayedExecutor|parallel",
            "ThreadLocalRandom\\.|Random\\.<init>\\(\\)|randomUUID|Math\\.random|shuffle\\(java.util.List\\)"));

    @Test
    void eachModuleSeesOnlyThoseBeforeIt() {
        seesOnly("api");
        seesOnly("client");
        seesOnly("workloads");
        seesOnly("s3");
        seesOnly("codecs", "api");
        seesOnly("verifier", "api");
        seesOnly("testkit", "api", "verifier", "reference", "engine", "cluster");
        seesOnly("cluster", "api", "verifier", "engine", "s3");
    }

    @Test
    void theTwoExecutorsShareNothingButTheApiAndTheCheck() {
        seesOnly("reference", "api", "verifier");
        seesOnly("engine", "api", "verifier");
    }

    @Test
    void examplesSeeOnlyWhatAnyProgramSees() {
        seesOnly("examples", "api");
        seesOnly("oasis", "api");
        noClasses()
                .that()
                .resideInAnyPackage("idem.examples..", "idem.oasis..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("idem.api.spi..")
                .check(IDEM);
    }

    @Test
    void oneModuleSeesAmazonsSdk() {
        noClasses()
                .that()
                .resideOutsideOfPackage("idem.s3")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("software.amazon..")
                .check(IDEM);
    }

    @Test
    void nothingUsesJavaSerialization() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ObjectInputStream.class, ObjectOutputStream.class)
                .check(IDEM);
    }

    @Test
    void theClusterReachesIntoNoLibrarysFields() {
        noClasses()
                .that()
                .resideInAPackage("idem.cluster..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Field.class)
                .check(IDEM);
    }

    /** The simulator can run, and replay, only what is handed these. Clients and an operator's tools are not simulated. */
    @Test
    void onlyANodesAdaptersTouchRealTimeThreadsOrChance() {
        Stream<String> touching = IDEM.stream()
                .filter(resideInAPackage("idem.cluster..")
                        .and(resideOutsideOfPackages("..client", "..local", "..recovery")))
                .filter(type -> type.getCodeUnitAccessesFromSelf().stream().anyMatch(ModuleRulesTest::isReal))
                .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""))
                .distinct();

        assertThat(touching)
                .containsExactlyInAnyOrder(
                        "ThreadLoop",
                        "Sockets",
                        "Secrets",
                        "Authority",
                        "FoundingPermit",
                        "Authenticator",
                        "VoterFolders",
                        "RestartMarkerFile",
                        "RatisReplica",
                        "BlobFolder",
                        "Node",
                        "NodeCache",
                        "NodeInput",
                        "PassingChunks",
                        "ChunkCache",
                        "BucketService",
                        "EagerCompilation",
                        "WarmUp",
                        "WarmUpRun",
                        "TimedDeflation",
                        "SpareTime",
                        "WakeUpTimer",
                        "Workers",
                        "NodeRunner",
                        "MemoryGuard",
                        "CoreTurns",
                        "HeapTripwire",
                        "ThrashingDetector",
                        "LogBuffer",
                        "CheckProcess",
                        "CheckQueue",
                        "ReplayProcess",
                        "RewireProcess",
                        "Watchdog");
    }

    private static boolean isReal(JavaAccess<?> access) {
        String target = access.getTarget().getFullName();
        return REAL.matcher(target).find()
                || (target.matches(".*CompletableFuture\\.\\w+Async\\(.*") && !target.contains("Executor"));
    }

    private static void seesOnly(String module, String... others) {
        String[] visible = Stream.concat(Stream.of(module), Stream.of(others))
                .map(name -> "idem." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(visible[0])
                .should()
                .dependOnClassesThat(resideInAPackage("idem..").and(resideOutsideOfPackages(visible)))
                .check(IDEM);
    }
}
