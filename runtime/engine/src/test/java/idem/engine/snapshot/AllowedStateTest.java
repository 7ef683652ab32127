package idem.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.classes.Hierarchy;
import idem.verifier.code.AllowList;
import java.io.IOException;
import java.lang.module.ModuleReader;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Holds the {@link ImageFilter}'s list to the check's. It reads the JDK's code for the classes and lambdas that the allowed members make
 * or return, and for those that the same members of these return in turn.
 */
class AllowedStateTest {
    /** The check redirects these, so that no program gets the JDK's bundles or loggers. */
    private static final Set<String> REDIRECTED = Set.of("getBundle", "getLogger");

    private final Hierarchy hierarchy = new Hierarchy(_ -> null);
    private final Map<String, ClassNode> classes = new HashMap<>();
    private final Set<String> allowedSignatures = new HashSet<>();
    private final Set<List<Object>> followed = new HashSet<>();
    private final Set<String> obtained = new TreeSet<>();
    private final Set<String> lambdaHosts = new TreeSet<>();

    private record Member(String owner, MethodNode code) {}

    @Test
    void whateverTheCheckLetsAProgramMakeOrObtainPassesTheFilter() throws Exception {
        List<Member> allowed = allowedMembers();
        allowed.forEach(member -> allowedSignatures.add(member.code().name + member.code().desc));
        for (Member member : allowed) {
            if (member.code().name.equals("<init>")) {
                obtain(member.owner());
            }
            follow(member, resultOf(member.code().desc));
        }

        assertThat(obtained).contains("java/util/ArrayList$Itr", "java/util/ImmutableCollections$ListN");
        assertThat(lambdaHosts)
                .contains("java.util.Comparator")
                .filteredOn(host -> !ImageFilter.isListed(host))
                .isEmpty();
        assertThat(obtained)
                .filteredOn(
                        name -> !ImageFilter.allows(Class.forName(Object.class.getModule(), name.replace('/', '.'))))
                .isEmpty();
    }

    private List<Member> allowedMembers() throws IOException {
        var list = new AllowList(hierarchy);
        List<Member> members = new ArrayList<>();
        try (ModuleReader base = ModuleLayer.boot()
                .configuration()
                .findModule("java.base")
                .orElseThrow()
                .reference()
                .open()) {
            for (String file :
                    base.list().filter(name -> name.matches("java/.*\\.class")).toList()) {
                ClassNode type = read(file.replace(".class", ""));
                type.methods.stream()
                        .filter(code -> Modifier.isPublic(type.access & code.access)
                                && list.allows(type.name, code.name, code.desc))
                        .filter(code -> !REDIRECTED.contains(code.name))
                        .forEach(code -> members.add(new Member(type.name, code)));
            }
        }
        return members;
    }

    private void obtain(String name) throws IOException {
        if (Modifier.isInterface(read(name).access)) {
            return;
        }
        for (String owner = name; owner != null && obtained.add(owner); owner = read(owner).superName) {
            for (MethodNode code : read(owner).methods) {
                if (!Modifier.isPublic(read(owner).access) && allowedSignatures.contains(code.name + code.desc)) {
                    follow(new Member(owner, code), resultOf(code.desc));
                }
            }
        }
    }

    /** Notes whatever a method makes or gets that is of the {@code wanted} type. */
    private void follow(Member member, String wanted) throws IOException {
        if (wanted.isEmpty() || wanted.equals(Hierarchy.OBJECT) || !followed.add(List.of(member, wanted))) {
            return;
        }
        for (AbstractInsnNode step : member.code().instructions) {
            if (step instanceof TypeInsnNode made && step.getOpcode() == Opcodes.NEW && isA(made.desc, wanted)) {
                obtain(made.desc);
            } else if (step instanceof FieldInsnNode field && isA(resultOf("()" + field.desc), wanted)) {
                obtain(resultOf("()" + field.desc));
            } else if (step instanceof InvokeDynamicInsnNode site
                    && site.bsm.getOwner().endsWith("LambdaMetafactory")
                    && isA(resultOf(site.desc), wanted)) {
                lambdaHosts.add(member.owner().replace('/', '.'));
            } else if (step instanceof MethodInsnNode call && isA(resultOf(call.desc), wanted)) {
                for (MethodNode code : read(call.owner).methods) {
                    if (code.name.equals(call.name) && code.desc.equals(call.desc)) {
                        follow(new Member(call.owner, code), wanted);
                    }
                }
            }
        }
    }

    private boolean isA(String name, String wanted) {
        return !name.isEmpty() && hierarchy.isSubtype(name, wanted);
    }

    /** Returns the empty name for a primitive or an array. */
    private static String resultOf(String descriptor) {
        Type type = Type.getReturnType(descriptor);
        return type.getSort() == Type.OBJECT ? type.getInternalName() : "";
    }

    private ClassNode read(String name) throws IOException {
        if (!classes.containsKey(name)) {
            classes.put(name, new ClassNode());
            new ClassReader(name).accept(classes.get(name), ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        }
        return classes.get(name);
    }
}
