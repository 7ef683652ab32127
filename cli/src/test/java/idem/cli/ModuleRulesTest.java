package idem.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.reflect.Field;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The order of the modules. It is tested here because the command is the one module that sees all the others. */
class ModuleRulesTest {
    private static final JavaClasses IDEM = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("idem");

    @Test
    void eachModuleSeesOnlyThoseBeforeIt() {
        seesOnly("api");
        seesOnly("workloads");
        seesOnly("verifier", "api");
        seesOnly("testkit", "api", "verifier", "reference", "engine");
        seesOnly("cluster", "api", "verifier", "engine");
    }

    @Test
    void theTwoExecutorsShareNothingButTheApiAndTheCheck() {
        seesOnly("reference", "api", "verifier");
        seesOnly("engine", "api", "verifier");
    }

    @Test
    void examplesSeeOnlyWhatAnyProgramSees() {
        seesOnly("examples", "api");
        noClasses()
                .that()
                .resideInAPackage("idem.examples..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("idem.api.spi..")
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

    /** The one exception is pinned by {@code RatisAssumptionsTest}. */
    @Test
    void theClusterReachesIntoNoLibrarysFields() {
        noClasses()
                .that()
                .resideInAPackage("idem.cluster..")
                .and()
                .doNotHaveSimpleName("VoteFile")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Field.class)
                .check(IDEM);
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
