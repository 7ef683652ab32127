package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.ProgramSource;
import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.Suspendable;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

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
    void aTaskLooksAtTheStackOnlyInMethodsThatTheJdkMayCallToo() {
        var source = ProgramSource.ofClass(Loops.class);
        var checked = CodeCheck.check(source.entryClass(), source::classFile);
        assertThat(checked.refusals()).isEmpty();
        var tasks = new ClassNode();
        new ClassReader(Suspendable.transform(checked.classes()).get(Loops.Tasks.class.getName())).accept(tasks, 0);

        Set<String> inDoubt = new TreeSet<>();
        tasks.methods.forEach(method -> method.instructions.forEach(instruction -> {
            if (instruction instanceof MethodInsnNode call && call.name.equals("pollInDoubt")) {
                inDoubt.add(method.name);
            }
        }));
        assertThat(inDoubt).contains("alsoUnderTheJdk").doesNotContain("onlyATask");
    }
}
