package idem.engine.frames;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Optional;
import java.util.Random;

/**
 * An agent that stands for a faulty processor on one local node: one in a million of a program's additions and multiplications of
 * longs and doubles gets a wrong bit. It can't reach those in kernels. It is in a package that a program's loader can see.
 */
public final class ErringCore implements ClassFileTransformer {
    private static final int OPERATIONS_PER_ERROR = 1_000_000;
    private static final int FRACTION_BITS = 52;
    private static final Random CHANCE = new Random();

    private static int untilError = OPERATIONS_PER_ERROR;

    public static void premain(String node, Instrumentation instrumentation) {
        if (System.getProperty("sun.java.command").split(" ")[2].equals(node)) {
            instrumentation.addTransformer(new ErringCore());
        }
    }

    public static long pass(long right) {
        return --untilError > 0 ? right : right ^ nextWrongBit();
    }

    public static double pass(double right) {
        return --untilError > 0 ? right : Double.longBitsToDouble(Double.doubleToRawLongBits(right) ^ nextWrongBit());
    }

    private static long nextWrongBit() {
        untilError = 1 + (int) (OPERATIONS_PER_ERROR * CHANCE.nextExponential());
        return 1L << CHANCE.nextInt(FRACTION_BITS);
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> again, ProtectionDomain domain, byte[] bytes) {
        if (loader == null || !"program".equals(loader.getName()) || name.contains("-")) {
            return null;
        }
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(ErringCore.class.getClassLoader())
                        .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))));
        ClassDesc self = ClassDesc.of(ErringCore.class.getName());
        return files.transformClass(
                files.parse(bytes), ClassTransform.transformingMethodBodies(ErringCore::computes, (code, element) -> {
                    code.with(element);
                    resultOf(element).ifPresent(type -> code.invokestatic(self, "pass", MethodTypeDesc.of(type, type)));
                }));
    }

    private static boolean computes(MethodModel method) {
        return method.code().stream()
                .flatMap(CodeModel::elementStream)
                .anyMatch(element -> resultOf(element).isPresent());
    }

    private static Optional<ClassDesc> resultOf(CodeElement element) {
        if (!(element instanceof OperatorInstruction operation)) {
            return Optional.empty();
        }
        return switch (operation.opcode()) {
            case LADD, LMUL -> Optional.of(ConstantDescs.CD_long);
            case DADD, DMUL -> Optional.of(ConstantDescs.CD_double);
            default -> Optional.empty();
        };
    }
}
