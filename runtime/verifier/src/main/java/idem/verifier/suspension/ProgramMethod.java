package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A node of the {@link CallGraph}. Edges are direct calls only, never those that pass through a library. */
final class ProgramMethod {
    final ClassNode owner;
    final MethodNode code;
    final List<MethodInsnNode> calls = new ArrayList<>();
    final Set<ProgramMethod> callers = new LinkedHashSet<>();
    final Set<ProgramMethod> callees = new LinkedHashSet<>();

    ProgramMethod(ClassNode owner, MethodNode code) {
        this.owner = owner;
        this.code = code;
        for (AbstractInsnNode instruction : code.instructions) {
            if (instruction instanceof MethodInsnNode call) {
                calls.add(call);
            }
        }
    }

    static String key(String owner, String name, String descriptor) {
        return owner + '.' + name + descriptor;
    }

    String key() {
        return key(owner.name, code.name, code.desc);
    }

    boolean isInitializer() {
        return code.name.startsWith("<");
    }

    String sourceFile() {
        return Objects.requireNonNullElse(owner.sourceFile, owner.name.replace('/', '.'));
    }

    @Override
    public String toString() {
        return owner.name.replace('/', '.') + '.' + code.name + " (" + sourceFile() + ")";
    }
}
