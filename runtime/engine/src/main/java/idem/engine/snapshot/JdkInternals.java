package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.util.ArrayList;
import java.util.List;

/** Private parts of JDK 25, found by name. */
final class JdkInternals {
    private JdkInternals() {}

    static Class<?> type(String name) {
        try {
            return Class.forName(name);
        } catch (ClassNotFoundException e) {
            throw failed(name, e);
        }
    }

    static Lookup lookupIn(Class<?> owner) {
        return RawFields.trustedLookup().in(owner);
    }

    /** Returns {@code owner}'s own version of an instance method, whatever overrides it. */
    static MethodHandle method(Class<?> owner, String name, Class<?> result, Class<?>... parameters) {
        try {
            return lookupIn(owner).findSpecial(owner, name, MethodType.methodType(result, parameters), owner);
        } catch (ReflectiveOperationException e) {
            throw failed(owner.getName() + "." + name, e);
        }
    }

    /** Returns the methods and constructors that a loaded class's constant pool names, in its order. */
    static List<Executable> calledBy(Class<?> caller) {
        Class<?> poolType = type("jdk.internal.reflect.ConstantPool");
        MethodHandle tagAt = method(poolType, "getTagAt", type(poolType.getName() + "$Tag"), int.class);
        MethodHandle methodAt = method(poolType, "getMethodAt", Member.class, int.class);
        List<Executable> called = new ArrayList<>();
        try {
            Object pool = method(Class.class, "getConstantPool", poolType).invoke(caller);
            int size = (int) method(poolType, "getSize", int.class).invoke(pool);
            for (int i = 1; i < size; i++) {
                if (tagAt.invoke(pool, i).toString().endsWith("METHODREF")) {
                    called.add((Executable) methodAt.invoke(pool, i));
                }
            }
        } catch (Throwable e) {
            throw failed("the constant pool of " + caller.getName(), e);
        }
        return called;
    }

    /** Wraps what a method handle threw, unless it is the machine's own failure, which it rethrows. */
    static ImageException failed(String what, Throwable cause) {
        if (cause instanceof VirtualMachineError error) {
            throw error;
        }
        return new ImageException("a snapshot can't reach " + what + "; run every node on the same JDK 25", cause);
    }
}
