package idem.verifier.runtime;

import idem.api.Merged;
import idem.verifier.heap.RawFields;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/** Generates the {@link Forwarder} of an interface. Default methods are inherited, and so run in the caller. */
final class ForwarderWriter {
    private static final String FORWARDER = Type.getInternalName(Forwarder.class);
    private static final String FORWARD = "(L" + FORWARDER + ";I[Ljava/lang/Object;)Ljava/lang/Object;";
    private static final Set<String> OF_OBJECT =
            Set.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;");

    private ForwarderWriter() {}

    /** The class is hidden, so that it shows in no stack trace, and is beside the interface, which may not be public. */
    static Forwarder.Subclass define(Class<?> type) {
        Class<?> neighbour = type.getModule().isNamed() ? Forwarder.class : type;
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        String name = Type.getInternalName(neighbour) + "$Forwarder";
        writer.visit(Opcodes.V17, Opcodes.ACC_FINAL, name, null, FORWARDER, new String[] {Type.getInternalName(type)});
        List<Method> forwarded = new ArrayList<>();
        Set<String> written = new HashSet<>(OF_OBJECT);
        for (Method method : type.getMethods()) {
            boolean isSent = Modifier.isAbstract(method.getModifiers()) || method.getDeclaringClass() == Merged.class;
            if (isSent && written.add(method.getName() + Type.getMethodDescriptor(method))) {
                write(writer, method, forwarded.size());
                forwarded.add(method);
            }
        }
        try {
            Class<?> defined = RawFields.trustedLookup()
                    .in(neighbour)
                    .defineHiddenClass(writer.toByteArray(), true)
                    .lookupClass();
            return new Forwarder.Subclass(defined, List.copyOf(forwarded));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("a trusted lookup can't define a class beside " + neighbour, e);
        }
    }

    private static void write(ClassWriter writer, Method method, int number) {
        var code = new GeneratorAdapter(
                Opcodes.ACC_PUBLIC, org.objectweb.asm.commons.Method.getMethod(method), null, null, writer);
        code.loadThis();
        code.push(number);
        code.loadArgArray();
        code.visitMethodInsn(Opcodes.INVOKESTATIC, FORWARDER, "forward", FORWARD, false);
        code.unbox(Type.getReturnType(method));
        code.returnValue();
        code.endMethod();
    }
}
