package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.ProgramSource;
import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.Suspendable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

class TaskFunctionsTest {
    public static final class Loops implements Program {
        public interface Starter {
            void start();
        }

        private record Tasks() implements Starter {
            @Override
            public void start() {
                long direct = Optional.of(5L).map(Tasks::alsoUnderTheJdk).orElseThrow();
                var _ = Idem.task(
                        Tasks::onlyATask,
                        Idem.task(Tasks::alsoUnderTheJdk, direct).get());
            }

            static long onlyATask(long rounds) {
                long sum = 0;
                for (long round = 0; round < rounds; round++) {
                    sum += round;
                }
                return sum;
            }

            static long alsoUnderTheJdk(long rounds) {
                long sum = 0;
                for (long round = 0; round < rounds; round++) {
                    sum ^= round;
                }
                return sum;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            wiring.create("starter", Starter.class, new Tasks()).start();
        }
    }

    @Test
    void onlyAFunctionThatTheJdkMayCallRaisesADoubt() {
        var source = ProgramSource.ofClass(Loops.class);
        var checked = CodeCheck.check(source.entryClass(), source::classFile);
        assertThat(checked.refusals()).isEmpty();

        List<String> inDoubt = new ArrayList<>();
        List<String> calledInDoubt = new ArrayList<>();
        List<String> methods = new ArrayList<>();
        for (byte[] bytes : Suspendable.transform(checked.classes()).values()) {
            var type = new ClassNode();
            new ClassReader(bytes).accept(type, 0);
            for (MethodNode method : type.methods) {
                methods.add(method.name);
                if (callsOf(method).contains("doubt")) {
                    inDoubt.add(method.name);
                    calledInDoubt.addAll(callsOf(method));
                }
            }
        }
        assertThat(methods).contains("onlyATask");
        assertThat(inDoubt).isNotEmpty().noneMatch(name -> name.contains("onlyATask"));
        assertThat(calledInDoubt).containsOnlyOnce("alsoUnderTheJdk").doesNotContain("onlyATask");
    }

    private static List<String> callsOf(MethodNode method) {
        return Stream.of(method.instructions.toArray())
                .flatMap(at -> at instanceof MethodInsnNode call ? Stream.of(call.name) : Stream.empty())
                .toList();
    }
}
