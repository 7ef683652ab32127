package idem.verifier.classes;

import org.objectweb.asm.tree.AbstractInsnNode;

/** An instruction in a method, as one step of a call chain. */
public record Site(Method method, AbstractInsnNode instruction) {
    /** {@return the source line, as {@code Book.java:12}} */
    public String location() {
        return method.location(instruction);
    }

    @Override
    public String toString() {
        return method + " (" + location() + ")";
    }
}
