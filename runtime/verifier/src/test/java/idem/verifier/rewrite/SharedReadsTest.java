package idem.verifier.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.corpus.SharedValues;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

class SharedReadsTest {
    @Test
    void aValueThatIsOnlyReadIsShared() {
        // The one that is left returns a box.
        assertThat(callersOf("idem/api/Future.get", SharedValues.Readers.class)).containsExactly("compute");
        assertThat(callersOf("idem/api/spi/NamedFuture.read", SharedValues.Readers.class))
                .hasSize(11);
    }

    @Test
    void aValueThatMayBeChangedOrComparedIsNot() {
        assertThat(callersOf("idem/api/spi/NamedFuture.read", SharedValues.Meddlers.class))
                .isEmpty();
    }

    private static List<String> callersOf(String callee, Class<? extends Program> program) {
        var type = new ClassNode();
        byte[] checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY)
                .classes()
                .get(program.getName());
        new ClassReader(checked).accept(type, 0);
        List<String> callers = new ArrayList<>();
        for (MethodNode method : type.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof MethodInsnNode call
                        && callee.equals(call.owner + "." + call.name)
                        && !method.name.contains("$")) {
                    callers.add(method.name);
                }
            }
        }
        return callers;
    }
}
