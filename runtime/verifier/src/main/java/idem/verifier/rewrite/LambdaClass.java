package idem.verifier.rewrite;

import java.lang.invoke.LambdaMetafactory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The named class that stands for one lambda or method reference. Its call is then plain bytecode, which is checked and
 * rewritten like any other, and a snapshot can name the class. Captures are final fields.
 *
 * <p>A function for the parallel collections is a record of its captures. So it is a value if they are, with no rule of its own.
 */
final class LambdaClass {
    /** The name of the static method that takes the captures and returns an instance. */
    static final String FACTORY = "capture$";

    private static final Type OBJECT = Type.getType(Object.class);
    private static final Handle OBJECT_METHODS = new Handle(
            Opcodes.H_INVOKESTATIC,
            "java/lang/runtime/ObjectMethods",
            "bootstrap",
            "(Ljava/lang/invoke/MethodHandles$Lookup;Ljava/lang/String;Ljava/lang/invoke/TypeDescriptor;Ljava/lang/Class;"
                    + "Ljava/lang/String;[Ljava/lang/invoke/MethodHandle;)Ljava/lang/Object;",
            false);

    private final ClassNode lambda = new ClassNode();
    private final InvokeDynamicInsnNode site;
    private final Type[] captures;
    private final int line;

    private LambdaClass(InvokeDynamicInsnNode site, int line) {
        this.site = site;
        this.captures = Type.getArgumentTypes(site.desc);
        this.line = line;
    }

    /** {@return whether the instruction creates a lambda or method reference} */
    static boolean isLambda(InvokeDynamicInsnNode site) {
        return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory");
    }

    /** Builds the class for {@code site}, which is in {@code host} at {@code line}, as a member of the nest. */
    static ClassNode build(
            String name, ClassNode host, ClassNode nest, InvokeDynamicInsnNode site, int line, boolean asRecord) {
        ClassNode lambda = new LambdaClass(site, line).build(name, asRecord);
        lambda.sourceFile = host.sourceFile;
        lambda.nestHostClass = nest.name;
        nest.visitNestMember(name);
        if ((nest.version & 0xFFFF) < Opcodes.V11) {
            nest.version = Opcodes.V11;
        }
        return lambda;
    }

    private ClassNode build(String name, boolean asRecord) {
        Set<String> interfaces = new LinkedHashSet<>();
        Set<Type> signatures = new LinkedHashSet<>();
        interfaces.add(Type.getReturnType(site.desc).getInternalName());
        signatures.add((Type) site.bsmArgs[0]);
        if (site.bsm.getName().equals("altMetafactory")) {
            int flags = (Integer) site.bsmArgs[3];
            int next = 4;
            if ((flags & LambdaMetafactory.FLAG_MARKERS) != 0) {
                List<Type> markers = countedTypes(next);
                markers.forEach(marker -> interfaces.add(marker.getInternalName()));
                next += 1 + markers.size();
            }
            if ((flags & LambdaMetafactory.FLAG_BRIDGES) != 0) {
                signatures.addAll(countedTypes(next));
            }
            if ((flags & LambdaMetafactory.FLAG_SERIALIZABLE) != 0) {
                interfaces.add("java/io/Serializable");
            }
        }
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
        lambda.visit(Opcodes.V17, access, name, null, OBJECT.getInternalName(), interfaces.toArray(new String[0]));
        for (int i = 0; i < captures.length; i++) {
            lambda.visitField(
                    Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL, "captured" + i, captures[i].getDescriptor(), null, null);
        }
        if (asRecord) {
            makeRecord();
        }
        addFactory(RawConstructor.add(lambda, 0));
        signatures.forEach(this::addForwarder);
        return lambda;
    }

    /** Adds what javac would to a record, but for its constructor. */
    private void makeRecord() {
        lambda.access |= Opcodes.ACC_RECORD;
        lambda.superName = "java/lang/Record";
        Type self = Type.getObjectType(lambda.name);
        List<Object> arguments = new ArrayList<>(List.of(
                self, lambda.fields.stream().map(capture -> capture.name).collect(Collectors.joining(";"))));
        for (FieldNode capture : lambda.fields) {
            lambda.visitRecordComponent(capture.name, capture.desc, null);
            arguments.add(new Handle(Opcodes.H_GETFIELD, lambda.name, capture.name, capture.desc, false));
            GeneratorAdapter accessor = begin(Opcodes.ACC_PUBLIC, capture.name, "()" + capture.desc);
            accessor.loadThis();
            accessor.getField(self, capture.name, Type.getType(capture.desc));
            end(accessor, "()" + capture.desc);
        }
        for (String method : List.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;")) {
            String name = method.substring(0, method.indexOf('('));
            String descriptor = method.substring(name.length());
            GeneratorAdapter code = begin(Opcodes.ACC_PUBLIC, name, descriptor);
            code.loadThis();
            code.loadArgs();
            code.invokeDynamic(
                    name, "(" + self.getDescriptor() + descriptor.substring(1), OBJECT_METHODS, arguments.toArray());
            end(code, descriptor);
        }
    }

    private List<Type> countedTypes(int countAt) {
        List<Type> types = new ArrayList<>();
        for (int i = 1; i <= (Integer) site.bsmArgs[countAt]; i++) {
            types.add((Type) site.bsmArgs[countAt + i]);
        }
        return types;
    }

    private void addFactory(String constructor) {
        GeneratorAdapter code = begin(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, FACTORY, site.desc);
        code.visitTypeInsn(Opcodes.NEW, lambda.name);
        code.dup();
        code.loadArgs();
        code.visitMethodInsn(Opcodes.INVOKESPECIAL, lambda.name, "<init>", constructor, false);
        end(code, site.desc);
    }

    private void addForwarder(Type signature) {
        Handle target = (Handle) site.bsmArgs[1];
        Type instantiated = (Type) site.bsmArgs[2];
        Type owner = Type.getObjectType(target.getOwner());
        List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
        Type result = Type.getReturnType(target.getDesc());
        GeneratorAdapter code = begin(Opcodes.ACC_PUBLIC, site.name, signature.getDescriptor());
        if (lambda.interfaces.contains("java/util/function/Function")) {
            // It may be a child's constructor or a task, whose rules need these classes even if no code names them.
            lambda.methods.getLast().signature = instantiated.getDescriptor();
        }
        if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
            code.newInstance(owner);
            code.dup();
            result = owner;
        } else if (target.getTag() != Opcodes.H_INVOKESTATIC) {
            parameters.addFirst(owner);
        }
        for (FieldNode capture : lambda.fields) {
            code.loadThis();
            code.visitFieldInsn(Opcodes.GETFIELD, lambda.name, capture.name, capture.desc);
        }
        Type[] declared = signature.getArgumentTypes();
        Type[] actual = instantiated.getArgumentTypes();
        for (int i = 0; i < declared.length; i++) {
            code.loadArg(i);
            convert(code, declared[i], actual[i]);
            convert(code, actual[i], parameters.get(captures.length + i));
        }
        code.visitMethodInsn(
                opcode(target), target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        if (signature.getReturnType().getSort() != Type.VOID) {
            convert(code, result, signature.getReturnType());
        } else if (result.getSize() > 0) {
            code.visitInsn(result.getSize() == 2 ? Opcodes.POP2 : Opcodes.POP);
        }
        end(code, signature.getDescriptor());
    }

    private static int opcode(Handle target) {
        return switch (target.getTag()) {
            case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
            case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
            default -> target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        };
    }

    private static void convert(GeneratorAdapter code, Type from, Type to) {
        if (from.equals(to)) {
            return;
        }
        if (isPrimitive(from) && isPrimitive(to)) {
            code.cast(from, to);
        } else if (isPrimitive(from)) {
            code.valueOf(from);
        } else if (!isPrimitive(to)) {
            code.checkCast(to);
        } else if (from.equals(Type.getType(Character.class))) {
            code.unbox(Type.CHAR_TYPE);
            code.cast(Type.CHAR_TYPE, to);
        } else {
            code.unbox(to);
        }
    }

    private static boolean isPrimitive(Type type) {
        return type.getSort() < Type.ARRAY;
    }

    private GeneratorAdapter begin(int access, String name, String descriptor) {
        MethodNode method = new MethodNode(access, name, descriptor, null, null);
        lambda.methods.add(method);
        GeneratorAdapter code = new GeneratorAdapter(method, access, name, descriptor);
        if (line > 0) {
            code.visitLineNumber(line, code.mark());
        }
        return code;
    }

    private void end(GeneratorAdapter code, String descriptor) {
        int slots = Type.getArgumentsAndReturnSizes(descriptor) >> 2;
        code.returnValue();
        code.visitMaxs(2 * (captures.length + slots) + 4, slots);
    }
}
