package idem.verifier.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.code.AllowedMembers;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

class SubstitutesTest {
    @Test
    void everyRedirectedMethodThatAProgramCanOverrideHasAnInheritedForm() {
        Hierarchy hierarchy = new Hierarchy(_ -> null);
        var allowed = new AllowedMembers(hierarchy);
        Set<Method> callable = Set.copyOf(allowed.methods());
        List<Method> overridable = allowed.parents().stream()
                .flatMap(parent -> hierarchy.platformMethods(parent).stream()
                        .filter(method ->
                                method.equals(hierarchy.resolve(parent.name, method.node().name, method.node().desc))))
                .filter(method -> !method.is(Opcodes.ACC_FINAL) && Substitutes.covers(method))
                .filter(callable::contains)
                .toList();

        assertThat(overridable)
                .map(method -> method.node().name)
                .contains("nextGaussian", "nextExponential", "printStackTrace");
        assertThat(overridable).allSatisfy(method -> {
            var call = new MethodInsnNode(
                    Opcodes.INVOKESPECIAL, method.owner().name, method.node().name, method.node().desc);
            Substitutes.apply(hierarchy, method, call);
            assertThat(call.name).startsWith("inherited");
        });
    }
}
