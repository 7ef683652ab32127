package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.Type;

/** What the allowed parts of the JDK do with the objects that they are given. See {@code effects.txt}. */
final class JdkEffects {
    private static final Map<String, List<String>> ROWS = Table.byFirstWord(JdkEffects.class, "effects.txt");

    private JdkEffects() {}

    static List<String> words(String row) {
        return Objects.requireNonNull(ROWS.get(row), row);
    }

    /** {@return whether a row of the table has the word, or a word ending in {@code *} that begins it} */
    static boolean is(String row, String word) {
        for (String listed : words(row)) {
            if (listed.equals(word)
                    || (listed.endsWith("*") && word.regionMatches(0, listed, 0, listed.length() - 1))) {
                return true;
            }
        }
        return false;
    }

    /** {@return whether the JDK calls this interface only on an object that it is handed under that very type} */
    static boolean isCalledOnlyWhenHanded(String type) {
        return is("handed", type);
    }

    static boolean isImmutable(String type) {
        return is("immutable", type) && !is("function", type) && !type.endsWith("Exception");
    }

    static boolean activatesItsLastArgument(Method callee) {
        return callee.owner().name.equals("idem/api/Wiring")
                && (callee.node().name.equals("create") || callee.node().name.equals("define"));
    }

    static boolean changesReceiver(Method callee, boolean isView) {
        String owner = callee.owner().name;
        String name = callee.node().name;
        return !is("stateless", owner)
                && !is("function", owner)
                && (is("consumed", owner) || !(is("reads", name) || (isView && is("advances", name))));
    }

    /** {@return whether a call may change its argument number {@code index}, not counting the receiver} */
    static boolean changesArgument(Method callee, int index) {
        Type parameter = Type.getArgumentTypes(callee.node().desc)[index];
        String type = parameter.getInternalName();
        String name = callee.node().name;
        if (name.equals("arraycopy")) {
            return index == 2;
        } else if (parameter.getSort() == Type.ARRAY) {
            return is("fills-array", name);
        } else if (callee.owner().name.equals("java/util/Collections") && is("changes-first", name) && index == 0) {
            return true;
        }
        return !type.equals(Hierarchy.OBJECT) && !is("read-as-argument", type) && !is("function", type);
    }

    static boolean takesFunction(Method callee) {
        for (Type parameter : Type.getArgumentTypes(callee.node().desc)) {
            if (is("function", parameter.getInternalName())) {
                return true;
            }
        }
        return false;
    }
}
