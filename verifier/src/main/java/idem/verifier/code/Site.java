package idem.verifier.code;

import idem.verifier.classes.Method;
import org.objectweb.asm.tree.AbstractInsnNode;

/** An instruction in a method, as one step of a call chain. */
record Site(Method method, AbstractInsnNode instruction) {
    String location() {
        return method.location(instruction);
    }

    @Override
    public String toString() {
        return method + " (" + location() + ")";
    }
}
