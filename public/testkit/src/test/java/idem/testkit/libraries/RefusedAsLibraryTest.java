package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.corpus.Refused;
import idem.corpus.Scenario;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.verifier.BadProgramException;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusedException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** What the corpus must refuse does not get through by being a library's code, which another package's program calls. */
class RefusedAsLibraryTest {
    private static final String CLIENT = "org/example/Client";
    private static final String WIRE = "(Lidem/api/Wiring;)V";

    @ParameterizedTest
    @MethodSource("idem.corpus.Corpus#refused")
    void staysRefusedOrFailsAlike(Class<? extends Scenario> scenario) {
        Class<? extends Program> client = clientOf(scenario);
        String code = scenario.getAnnotation(Refused.class).value();
        CheckedProgram checked;
        try {
            checked = LibrariesTest.check(client);
        } catch (RefusedException refused) {
            assertThat(refused.refusals()).as(scenario.getName()).anyMatch(refusal -> hasCode(refusal, code));
            return;
        } catch (BadProgramException failedInTheCheck) {
            assertThat(failedInTheCheck).as(scenario.getName()).hasMessageContaining("can't run in Idem");
            return;
        }

        assertThat(checked.warnings()).as(scenario.getName()).anyMatch(warning -> hasCode(warning, code));
        assertThat(LibrariesTest.endOf(checked)).as(scenario.getName()).contains("halted", "can't run in Idem");
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> LibrariesTest.check(client)))
                        .violations())
                .as(scenario.getName())
                .isEmpty();
    }

    private static boolean hasCode(Refusal refusal, String code) {
        return refusal.code().label().equals(code);
    }

    private static Class<? extends Program> clientOf(Class<? extends Scenario> scenario) {
        byte[] classFile = clientCalling(Type.getInternalName(scenario));
        var loader = new ClassLoader(scenario.getClassLoader()) {
            final Class<?> client = defineClass(null, classFile, 0, classFile.length);

            @Override
            public InputStream getResourceAsStream(String path) {
                return path.equals(CLIENT + ".class")
                        ? new ByteArrayInputStream(classFile)
                        : super.getResourceAsStream(path);
            }
        };
        return loader.client.asSubclass(Program.class);
    }

    /** {@return a program whose wiring is {@code new Library().wire(wiring)}} */
    private static byte[] clientCalling(String library) {
        ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        type.visit(
                Opcodes.V25, Opcodes.ACC_PUBLIC, CLIENT, null, "java/lang/Object", new String[] {"idem/api/Program"});
        MethodVisitor constructor = type.visitMethod(Opcodes.ACC_PUBLIC, "<init>", "()V", null, null);
        constructor.visitVarInsn(Opcodes.ALOAD, 0);
        constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, "java/lang/Object", "<init>", "()V", false);
        constructor.visitInsn(Opcodes.RETURN);
        constructor.visitMaxs(0, 0);
        MethodVisitor wire = type.visitMethod(Opcodes.ACC_PUBLIC, "wire", WIRE, null, null);
        wire.visitTypeInsn(Opcodes.NEW, library);
        wire.visitInsn(Opcodes.DUP);
        wire.visitMethodInsn(Opcodes.INVOKESPECIAL, library, "<init>", "()V", false);
        wire.visitVarInsn(Opcodes.ALOAD, 1);
        wire.visitMethodInsn(Opcodes.INVOKEVIRTUAL, library, "wire", WIRE, false);
        wire.visitInsn(Opcodes.RETURN);
        wire.visitMaxs(0, 0);
        return type.toByteArray();
    }
}
