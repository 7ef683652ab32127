package idem.engine.frames;

import idem.engine.plan.LoadedProgram;
import idem.engine.plan.Plan;
import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.io.ByteArrayInputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/** Stands for a processor that gets some of a program's multiplications of longs wrong, on the thread that chose which. It is in a package that a program's loader can see. */
public final class FaultyCore {
    private static final ThreadLocal<LongUnaryOperator> FAULT = ThreadLocal.withInitial(LongUnaryOperator::identity);

    private FaultyCore() {}

    public static long pass(long product) {
        return FAULT.get().applyAsLong(product);
    }

    public static void errAs(LongUnaryOperator fault) {
        FAULT.set(fault);
    }

    public static LoadedProgram load(byte[] encodedPlan) {
        Plan plan = Plan.decode(encodedPlan);
        Map<String, byte[]> faulty = new TreeMap<>(plan.runnable());
        faulty.replaceAll((_, bytes) -> withFault(bytes, plan.runnable()));
        Object[] parts = Stream.of(Plan.class.getRecordComponents())
                .map(part -> part.getName().equals("runnable")
                        ? faulty
                        : ReflectionSupport.invokeMethod(part.getAccessor(), plan))
                .toArray();
        try {
            Plan changed = (Plan) Plan.class.getConstructors()[0].newInstance(parts);
            return new LoadedProgram(
                    Deflation.deflate(RecordCodec.of(Plan.class).encode(changed)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("can't change the plan", e);
        }
    }

    private static byte[] withFault(byte[] bytes, Map<String, byte[]> classes) {
        ClassHierarchyResolver own = ClassHierarchyResolver.ofResourceParsing(type -> {
            byte[] found = classes.get(type.packageName() + "." + type.displayName());
            return found == null ? null : new ByteArrayInputStream(found);
        });
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                own.orElse(ClassHierarchyResolver.ofClassLoading(FaultyCore.class.getClassLoader()))));
        return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
            code.with(element);
            if (element instanceof OperatorInstruction operation && operation.opcode() == Opcode.LMUL) {
                code.invokestatic(
                        ClassDesc.of(FaultyCore.class.getName()), "pass", MethodTypeDesc.ofDescriptor("(J)J"));
            }
        }));
    }
}
