package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.code.AllowedMembers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** The JDK that is running, with the code of its methods, which the check itself never reads. */
final class Jdk {
    private final Hierarchy hierarchy = new Hierarchy(_ -> null);
    private final AllowedMembers allowed = new AllowedMembers(hierarchy);
    private final Map<String, ClassNode> withCode = new HashMap<>();
    private final Map<Method, Operands> operands = new HashMap<>();

    Hierarchy hierarchy() {
        return hierarchy;
    }

    AllowedMembers allowed() {
        return allowed;
    }

    MethodNode codeOf(Method method) {
        ClassNode type = withCode.computeIfAbsent(method.owner().name, Jdk::read);
        return type.methods.get(method.owner().methods.indexOf(method.node()));
    }

    Operands operandsOf(Method method) {
        return operands.computeIfAbsent(method, _ -> new Operands(method.owner().name, codeOf(method)));
    }

    List<Method> constructorsOf(String name) {
        ClassNode type = hierarchy.find(name);
        return type.methods.stream()
                .filter(node -> node.name.equals("<init>"))
                .map(node -> new Method(type, node))
                .toList();
    }

    /** Loads a class, without initializing it. */
    Class<?> load(String name) {
        return Class.forName(Object.class.getModule(), name.replace('/', '.'));
    }

    private static ClassNode read(String name) {
        try {
            ClassNode type = new ClassNode();
            new ClassReader(name).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            return type;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
