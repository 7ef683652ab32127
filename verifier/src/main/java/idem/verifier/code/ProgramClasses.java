package idem.verifier.code;

import idem.verifier.rewrite.LambdaClass;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.*;

/** The classes of a jar. */
final class ProgramClasses {
    private final Function<String, byte @Nullable []> classBytes;
    private final SortedMap<String, ClassNode> loaded = new TreeMap<>();

    ProgramClasses(Function<String, byte @Nullable []> classBytes) {
        this.classBytes = classBytes;
    }

    Collection<ClassNode> closure(String entry) {
        Deque<String> pending = new ArrayDeque<>(List.of(entry));
        Set<String> seen = new HashSet<>(pending);
        while (!pending.isEmpty()) {
            String name = pending.remove();
            byte[] bytes = name.startsWith("java/") || name.startsWith("idem/api/")
                    ? null
                    : classBytes.apply(name.replace('/', '.'));
            if (bytes != null) {
                ClassNode type = new ClassNode();
                new ClassReader(bytes)
                        .accept(
                                new ClassRemapper(type, new Remapper(Opcodes.ASM9) {
                                    @Override
                                    public String map(String mentioned) {
                                        if (seen.add(mentioned)) {
                                            pending.add(mentioned);
                                        }
                                        return mentioned;
                                    }
                                }),
                                ClassReader.EXPAND_FRAMES);
                loaded.put(name, type);
            }
        }
        List.copyOf(loaded.values()).forEach(this::desugar);
        return loaded.values();
    }

    private void desugar(ClassNode host) {
        int count = 0;
        for (MethodNode method : host.methods) {
            int line = 0;
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (instruction instanceof LineNumberNode number) {
                    line = number.line;
                } else if (instruction instanceof InvokeDynamicInsnNode site && LambdaClass.isLambda(site)) {
                    String name = host.name + "$Lambda$" + count++;
                    ClassNode nest = host.nestHostClass == null ? host : loaded.getOrDefault(host.nestHostClass, host);
                    loaded.put(name, LambdaClass.build(name, host, nest, site, line));
                    method.instructions.set(
                            site, new MethodInsnNode(Opcodes.INVOKESTATIC, name, LambdaClass.FACTORY, site.desc));
                }
            }
        }
    }
}
