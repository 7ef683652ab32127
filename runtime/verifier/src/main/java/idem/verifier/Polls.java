package idem.verifier;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes program code poll the {@link Watchdog} on entering a method and on jumping back. Nothing else changes. */
final class Polls extends MethodVisitor {
    private static final String WATCHDOG = Type.getInternalName(Watchdog.class);

    private final Set<Label> passed = new HashSet<>();

    private Polls(MethodVisitor next) {
        super(Opcodes.ASM9, next);
    }

    /** Returns a loader of {@code classes} with polls added. */
    static ProgramLoader stoppableLoader(SortedMap<String, byte[]> classes) {
        SortedMap<String, byte[]> polling = new TreeMap<>(classes);
        polling.replaceAll((_, classFile) -> addTo(classFile));
        return new ProgramLoader(polling, List.of(Watchdog.class.getName()));
    }

    private static byte[] addTo(byte[] classFile) {
        ClassReader reader = new ClassReader(classFile);
        ClassWriter writer = new ClassWriter(reader, 0);
        reader.accept(
                new ClassVisitor(Opcodes.ASM9, writer) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] exceptions) {
                        return new Polls(super.visitMethod(access, name, descriptor, signature, exceptions));
                    }
                },
                0);
        try {
            return writer.toByteArray();
        } catch (MethodTooLargeException | ClassTooLargeException _) {
            // The time limit still holds. Only the thread may be left to spin until the process ends.
            return classFile;
        }
    }

    @Override
    public void visitCode() {
        super.visitCode();
        poll();
    }

    @Override
    public void visitLabel(Label label) {
        passed.add(label);
        super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
        pollIfBackward(target);
        super.visitJumpInsn(opcode, target);
    }

    @Override
    public void visitTableSwitchInsn(int min, int max, Label otherwise, Label... targets) {
        pollIfBackward(otherwise, targets);
        super.visitTableSwitchInsn(min, max, otherwise, targets);
    }

    @Override
    public void visitLookupSwitchInsn(Label otherwise, int[] keys, Label[] targets) {
        pollIfBackward(otherwise, targets);
        super.visitLookupSwitchInsn(otherwise, keys, targets);
    }

    private void pollIfBackward(Label target, Label... others) {
        if (passed.contains(target) || List.of(others).stream().anyMatch(passed::contains)) {
            poll();
        }
    }

    private void poll() {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, WATCHDOG, "poll", "()V", false);
    }
}
