package idem.verifier.classes;

import org.objectweb.asm.LimitExceededException;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/** A method and the class that declares it. */
public record Method(ClassNode owner, MethodNode node) {
    /** {@return whether it has any of the given access flags} */
    public boolean is(int flags) {
        return (node.access & flags) != 0;
    }

    /** {@return whether a subclass's method could be called in its place} */
    public boolean isVirtual() {
        return !is(Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE) && !node.name.startsWith("<");
    }

    /** {@return whether the program declares it, rather than the JDK or Idem} */
    public boolean isProgram() {
        return !Hierarchy.isPlatform(owner.name);
    }

    /** {@return the source line of one of its instructions, as {@code Book.java:12}} */
    public String location(AbstractInsnNode instruction) {
        for (AbstractInsnNode at = instruction; at != null && owner.sourceFile != null; at = at.getPrevious()) {
            if (at instanceof LineNumberNode number) {
                return owner.sourceFile + ":" + number.line;
            }
        }
        return owner.name.replace('/', '.');
    }

    /** {@return the source line at which it starts} */
    public String location() {
        AbstractInsnNode first = node.instructions.getFirst();
        while (first != null && first.getOpcode() < 0) {
            first = first.getNext();
        }
        return first == null ? owner.name.replace('/', '.') : location(first);
    }

    /** {@return the frame before each instruction, or null for one that no path leads to} */
    public <V extends Value> Frame<V>[] analyze(Interpreter<V> interpreter) {
        try {
            return new Analyzer<>(interpreter).analyze(owner.name, node);
        } catch (LimitExceededException _) {
            throw tooLarge();
        } catch (AnalyzerException e) {
            throw e.getCause() instanceof LimitExceededException
                    ? tooLarge()
                    : new MalformedClassException(owner.name, "the code of " + this + " does not verify");
        }
    }

    MethodTooLargeException tooLarge() {
        return new MethodTooLargeException(owner.name, node.name, node.desc, node.instructions.size());
    }

    /** {@return a class's name without its package} */
    public static String shortName(String internalName) {
        return internalName.substring(internalName.lastIndexOf('/') + 1);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Method that && node.equals(that.node);
    }

    @Override
    public int hashCode() {
        return node.hashCode();
    }

    @Override
    public String toString() {
        String type = shortName(owner.name);
        return switch (node.name) {
            case "<init>" -> "new " + type;
            case "<clinit>" -> "the static initializer of " + type;
            default -> type + "." + node.name;
        };
    }
}
