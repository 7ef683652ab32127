package idem.verifier.classes;

import idem.api.Group;
import idem.api.Replies;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The classes of the API that send and wait. Their frames must be suspended like the program's, so Idem adds them to each
 * program that uses them, and they are checked, rewritten and loaded as its own code. They may use only public members of the
 * rest of the API. Those outside the parallel collections' package may have no nested classes.
 *
 * <p>Names are taken with dots or slashes between packages.
 */
public final class ApiLibrary {
    /** The interface of the collections' functions, in which those for other numbers of arguments are nested. */
    private static final String FUNCTION = "idem/api/data/Fn";

    private static final String COLUMNS = "idem/api/spi/Columns";
    private static final String RECORD_TABLES = "idem/api/spi/RecordTables";
    private static final String RECORD_TYPES = "idem/api/spi/RecordTypes";
    private static final Set<String> INTERNALS = Set.of(
            RECORD_TABLES,
            RECORD_TYPES,
            "idem/api/spi/Aliases",
            COLUMNS,
            "idem/api/spi/Copies",
            "idem/api/spi/Fingerprints",
            "idem/api/spi/Holdings",
            "idem/api/spi/KeyClasses",
            "idem/api/spi/Misuse",
            "idem/api/spi/Parts",
            "idem/api/spi/Repeats",
            "idem/api/spi/Spellings");
    private static final Set<String> NAMES = Set.of(Group.class.getName(), Replies.class.getName());

    private ApiLibrary() {}

    public static boolean contains(String name) {
        return name.startsWith("idem") && (NAMES.contains(name.replace('/', '.')) || isCollections(name));
    }

    /**
     * {@return whether a class is part of the parallel collections} Their requests and tasks carry a program's elements and
     * functions under erased types, so those are checked as they travel, like the elements of a task's list.
     */
    public static boolean isCollections(String name) {
        return name.startsWith("idem/api/data/") || name.startsWith("idem.api.data.");
    }

    /** {@return whether an interface is that of the objects among which a stage of the collections is shared out} */
    public static boolean isStageWorker(String binaryName) {
        return binaryName.equals("idem.api.data.Worker");
    }

    /** {@return whether {@code caller} may call the methods of an {@code owner} that programs may not} */
    public static boolean mayCallInternal(String caller, String owner) {
        return isCollections(caller) && INTERNALS.contains(owner);
    }

    /** {@return whether a method leads to the construction of records whose class it is given} */
    public static boolean readsRecords(String owner, String method) {
        return (owner.equals(RECORD_TABLES) && method.equals("names"))
                || (owner.equals(RECORD_TYPES) && method.equals("construct"));
    }

    /** {@return whether a method is the one by which a pipeline reads a table} */
    public static boolean readsTable(String owner, String method) {
        return owner.equals("idem/api/data/Pipeline") && method.equals("read");
    }

    /** {@return whether a method calls the constructor of any such record} Every pipeline has the call for a table's rows, also if it reads none. */
    public static boolean constructsRecords(String owner, String method, boolean readsTables) {
        return ((readsTables && owner.equals(COLUMNS)) || owner.equals(RECORD_TYPES)) && method.equals("construct");
    }

    /** {@return whether lambdas of an interface are values, if all that they capture is} */
    public static boolean isTravellingFunction(String name) {
        return name.equals(FUNCTION) || name.startsWith(FUNCTION + "$");
    }

    /** Returns Idem's own copy, whatever a program's jar holds, or null if it has none. */
    public static byte @Nullable [] classFile(String name) {
        try (InputStream in = Group.class.getResourceAsStream("/" + name.replace('.', '/') + ".class")) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read Idem's own " + name + "; install it again", e);
        }
    }
}
