package idem.verifier.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.code.AllowedMembers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

class SubstitutesTest {
    @Test
    void everyRedirectedMethodThatAProgramCanOverrideHasAnInheritedForm() {
        Hierarchy hierarchy = new Hierarchy(_ -> null);
        List<Method> overridable = new AllowedMembers(hierarchy)
                .parents().stream()
                        .flatMap(parent -> hierarchy.platformMethods(parent).stream()
                                .filter(method -> method.equals(
                                        hierarchy.resolve(parent.name, method.node().name, method.node().desc))))
                        .filter(method -> !method.is(Opcodes.ACC_FINAL) && Substitutes.covers(method))
                        .toList();

        assertThat(overridable).isNotEmpty().allSatisfy(method -> {
            var call = new MethodInsnNode(
                    Opcodes.INVOKESPECIAL, method.owner().name, method.node().name, method.node().desc);
            Substitutes.apply(hierarchy, method, call);
            assertThat(call.name).startsWith("inherited");
        });
    }
}
