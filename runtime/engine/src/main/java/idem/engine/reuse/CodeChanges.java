package idem.engine.reuse;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells people what differs between two versions of a class, by the hashes that go into keys. So lines and comments don't count. */
public final class CodeChanges {
    private CodeChanges() {}

    /** Lists the methods that were edited, added or removed, as in {@code a.Sampler.draw(int)}, and the class itself if its layout was. */
    public static List<String> between(byte[] classFile, byte[] edited) {
        Map<String, byte[]> before = partsOf(classFile);
        Map<String, byte[]> after = partsOf(edited);
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .filter(part -> !Arrays.equals(before.get(part), after.get(part)))
                .distinct()
                .sorted()
                .toList();
    }

    private static Map<String, byte[]> partsOf(byte[] classFile) {
        var classes = new ParsedClasses(List.of(classFile));
        Map<String, byte[]> parts = new HashMap<>();
        for (ClassNode type : classes.all()) {
            String name = Type.getObjectType(type.name).getClassName();
            parts.put(name, classes.hashOf(type, _ -> true, false));
            // A bridge may differ from its method only in what it returns.
            type.methods.forEach(method -> parts.merge(
                    name + "." + nameOf(method),
                    classes.hashOf(method),
                    (one, other) -> new Hashing().add(one).add(other).finish()));
        }
        return parts;
    }

    private static String nameOf(MethodNode method) {
        return Stream.of(Type.getArgumentTypes(method.desc))
                .map(type -> type.getClassName().replaceFirst(".*\\.", ""))
                .collect(Collectors.joining(", ", method.name + "(", ")"));
    }
}
