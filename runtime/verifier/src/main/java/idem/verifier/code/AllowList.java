package idem.verifier.code;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Table;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** The members of the JDK and of Idem that are known to be deterministic. See {@code allowed.txt}. */
public final class AllowList {
    private static final List<String> EXCEPTION = List.of("+", "*");
    private static final Map<String, List<String>> ROWS = Table.byFirstWord(AllowList.class, "allowed.txt");

    private final Hierarchy hierarchy;

    public AllowList(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** {@return whether a program may use the field or method that {@code owner} declares} */
    public boolean allows(String owner, String name, String descriptor) {
        List<String> row = row(owner);
        if (row == null) {
            return false;
        }
        boolean listed = row.contains("*");
        for (String word : row) {
            if (word.startsWith("-") && matches(word.substring(1), name, descriptor)) {
                return false;
            }
            listed |= matches(word, name, descriptor);
        }
        return listed && (!descriptor.startsWith("(") || takesOnlyListedClasses(descriptor));
    }

    boolean allowsSubtypeOf(String type) {
        List<String> row = row(type);
        return row != null && row.contains("+");
    }

    private boolean takesOnlyListedClasses(String descriptor) {
        for (Type parameter : Type.getArgumentTypes(descriptor)) {
            if (parameter.getSort() == Type.OBJECT && row(parameter.getInternalName()) == null) {
                return false;
            }
        }
        return true;
    }

    private static boolean matches(String word, String name, String descriptor) {
        return word.equals(name)
                || (word.length() > name.length() && word.contains("(") && (name + descriptor).startsWith(word));
    }

    private @Nullable List<String> row(String type) {
        String inPackage = type.substring(0, type.lastIndexOf('/') + 1);
        List<String> row = ROWS.getOrDefault(type, ROWS.get(inPackage + "*"));
        if (row != null) {
            return row;
        }
        boolean isEverydayException = List.of("java/lang/", "java/util/", "java/io/", "java/text/", "java/time/format/")
                        .contains(inPackage)
                && hierarchy.isSubtype(type, "java/lang/Exception");
        return isEverydayException ? EXCEPTION : null;
    }
}
