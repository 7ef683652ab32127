package idem.verifier.code;

import idem.verifier.ProgramLoader;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.MalformedClassException;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.rewrite.StableIdentity;
import idem.verifier.rewrite.Substitutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Holds every way in which reachable code touches the platform against the {@link AllowList}. */
final class PlatformUse {
    private static final Set<String> BOOTSTRAPS = Set.of(
            "java/lang/invoke/StringConcatFactory",
            "java/lang/runtime/ObjectMethods",
            "java/lang/runtime/SwitchBootstraps");
    private static final Set<String> CASE_LABEL_FACTORIES =
            Set.of("java/lang/Enum$EnumDesc.of", "java/lang/constant/ClassDesc.of");
    private static final Set<String> REWRITTEN_ONLY_WHEN_NAMED = Set.of("parallelStream", "getClass");
    private static final Set<String> CALLED_BY_A_LINKED_TABLE =
            Set.of("removeEldestEntry", "sequencedKeySet", "sequencedValues", "sequencedEntrySet");

    /** Is told of each instruction that may not run. */
    interface Judge {
        void refuse(RefusalCode code, Site site, String problem, String advice);
    }

    private final Hierarchy hierarchy;
    private final Judge judge;
    private final AllowList allowList;

    PlatformUse(Hierarchy hierarchy, Judge judge) {
        this.hierarchy = hierarchy;
        this.judge = judge;
        this.allowList = new AllowList(hierarchy);
    }

    void checkCode(Method method) {
        for (AbstractInsnNode instruction : method.node().instructions) {
            Site site = new Site(method, instruction);
            if (instruction instanceof MethodInsnNode call) {
                checkCall(site, call);
            } else if (instruction instanceof FieldInsnNode access) {
                checkAccess(site, access);
            } else if (instruction instanceof TypeInsnNode typed) {
                checkType(site, Type.getObjectType(typed.desc));
            } else if (instruction instanceof LdcInsnNode constant) {
                checkConstant(site, constant.cst);
            } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
                checkBootstrap(site, dynamic);
            } else if (instruction.getOpcode() == Opcodes.JSR) {
                throw new MalformedClassException(method.owner().name, "it uses the subroutines of Java 1.4");
            }
        }
    }

    /** Checks a class that must be loaded, whether or not it is instantiated. */
    void checkDeclaration(ClassNode type) {
        for (String parent : parents(type)) {
            if (hierarchy.find(parent) == null && !isProvided(parent)) {
                throw new MalformedClassException(type.name, "its supertype " + dotted(parent) + " is not in the jar");
            }
        }
        if (type.fields.stream().anyMatch(field -> field.name.equals(StableIdentity.IDENTITY))
                || type.methods.stream().anyMatch(method -> method.name.equals(StableIdentity.IDENTITY))) {
            throw new MalformedClassException(type.name, "the name " + StableIdentity.IDENTITY + " is reserved");
        }
    }

    void checkInstantiated(ClassNode type, Site creation) {
        for (ClassNode ancestor : hierarchy.supertypes(type.name)) {
            if (Hierarchy.isPlatform(ancestor.name)) {
                continue;
            }
            for (String parent : parents(ancestor)) {
                if (isProvided(parent) && !allowList.allowsSubtypeOf(parent)) {
                    refuse(creation, parent, "", Method.shortName(type.name) + " may not be a " + dotted(parent));
                }
            }
            for (MethodNode node : ancestor.methods) {
                checkMember(type, new Method(ancestor, node), creation);
            }
        }
        // A sequenced interface of the JDK's has defaults, over which the linked table's methods would win too.
        hierarchy.gainedMethods(type).stream()
                .map(gained -> hierarchy.resolve(type.name, gained.node().name, gained.node().desc))
                .filter(inherited -> inherited != null && !inherited.isProgram())
                .findFirst()
                .ifPresent(inherited -> judge.refuse(
                        RefusalCode.NOT_ALLOWED,
                        creation,
                        inherited
                                + " clashes with a method of the linked table that Idem puts in the place of a hash table",
                        "extend LinkedHashMap or LinkedHashSet."));
    }

    private void checkMember(ClassNode type, Method member, Site creation) {
        MethodNode node = member.node();
        if (node.name.equals("finalize") && node.desc.equals("()V")) {
            refuse(creation, Hierarchy.OBJECT, node.name, member + " runs when the garbage collector chooses");
        } else if (member.is(Opcodes.ACC_NATIVE) && member.isVirtual()) {
            refuseNative(creation, member);
        } else if (member.isVirtual() && isChangedByALinkedTable(type, member)) {
            judge.refuse(
                    RefusalCode.NOT_ALLOWED,
                    creation,
                    member + " clashes with a method of the linked table that Idem puts in the place of a hash table",
                    "give the method another name, or extend LinkedHashMap or LinkedHashSet.");
        } else if (member.isVirtual() && isHiddenByAReplacement(type, member)) {
            judge.refuse(
                    RefusalCode.NOT_ALLOWED,
                    creation,
                    member + " clashes with a method of the class that Idem puts in the place of the JDK's",
                    "give the method another name, or override it in the class.");
        } else if (member.isVirtual() && (member.owner().access & Opcodes.ACC_INTERFACE) != 0) {
            // A program's interface can give a new name to any method that the class inherits from the JDK.
            Method inherited = hierarchy.select(type.name, member);
            if (inherited != null
                    && !inherited.isProgram()
                    && (REWRITTEN_ONLY_WHEN_NAMED.contains(node.name)
                            || Substitutes.covers(inherited)
                            || !allowList.allows(inherited.owner().name, node.name, node.desc))) {
                refuse(creation, inherited.owner().name, node.name, member + " would call " + inherited);
            }
        }
    }

    /** Such a table would call some methods unasked, and its own methods would win over an interface's. */
    private boolean isChangedByALinkedTable(ClassNode type, Method member) {
        MethodNode node = member.node();
        if (hierarchy.gainedMethods(type).stream()
                .noneMatch(gained -> gained.node().name.equals(node.name)
                        && gained.node().desc.equals(node.desc))) {
            return false;
        }
        Method selected = hierarchy.select(type.name, member);
        return CALLED_BY_A_LINKED_TABLE.contains(node.name)
                || (selected != null && (selected.owner().access & Opcodes.ACC_INTERFACE) != 0);
    }

    /** A superclass's method is found before an interface's, even if it is private. */
    private boolean isHiddenByAReplacement(ClassNode type, Method member) {
        if ((member.owner().access & Opcodes.ACC_INTERFACE) == 0
                || !member.equals(hierarchy.select(type.name, member))) {
            return false;
        }
        return hierarchy.supertypes(type.name).stream()
                .flatMap(ancestor -> Substitutes.replacementOf(ancestor.name).stream())
                .flatMap(replacement ->
                        hierarchy.declarations(replacement, member.node().name, member.node().desc).stream())
                .anyMatch(declared -> (declared.owner().access & Opcodes.ACC_INTERFACE) == 0);
    }

    private void checkCall(Site site, MethodInsnNode call) {
        Method called = hierarchy.resolve(call);
        if (called == null) {
            refuseUnknown(site, call.owner, call.name);
        } else if (called.isProgram()) {
            if (called.is(Opcodes.ACC_NATIVE)) {
                refuseNative(site, called);
            }
        } else if (!allowList.allows(called.owner().name, call.name, call.desc)
                && !ApiLibrary.mayCallInternal(site.method().owner().name, called.owner().name)) {
            String owner = dotted(called.owner().name);
            refuseMember(
                    site,
                    called.owner().name,
                    call.name,
                    call.name.equals("<init>") ? "this constructor of " + owner : owner + "." + call.name);
        }
    }

    private void checkAccess(Site site, FieldInsnNode access) {
        Hierarchy.Field field = hierarchy.resolve(access);
        if (field == null) {
            refuseUnknown(site, access.owner, access.name);
        } else if (Hierarchy.isPlatform(field.owner().name)
                && (access.getOpcode() == Opcodes.PUTSTATIC
                        || !allowList.allows(field.owner().name, access.name, access.desc))) {
            refuseMember(site, field.owner().name, access.name, dotted(field.owner().name) + "." + access.name);
        }
    }

    /** Even a test of type is refused for Idem's internals, since it could tell one executor from another. */
    private void checkType(Site site, Type type) {
        Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
        if (element.getSort() != Type.OBJECT) {
            return;
        }
        String name = element.getInternalName();
        if (!Hierarchy.isPlatform(name)) {
            if (hierarchy.find(name) == null) {
                refuseUnknown(site, name, "class");
            }
        } else if (name.startsWith("idem/api/spi/")
                || name.startsWith("idem/verifier/")
                || name.startsWith("java/lang/reflect/")) {
            refuseMember(site, name, "", dotted(name));
        }
    }

    private void checkConstant(Site site, Object constant) {
        if (constant instanceof Type type && type.getSort() != Type.METHOD) {
            checkType(site, type);
        } else if (!(constant instanceof Number || constant instanceof String)) {
            refuseMember(site, "java/lang/invoke/", "", "a method handle or computed constant");
        }
    }

    private void checkBootstrap(Site site, InvokeDynamicInsnNode dynamic) {
        String bootstrap = dynamic.bsm.getOwner();
        if (!BOOTSTRAPS.contains(bootstrap)) {
            refuseMember(site, "java/lang/invoke/", "", "invokedynamic through " + dotted(bootstrap));
        }
        for (Object argument : dynamic.bsmArgs) {
            boolean isComponent = bootstrap.endsWith("ObjectMethods")
                    && argument instanceof Handle getter
                    && getter.getTag() == Opcodes.H_GETFIELD
                    && getter.getOwner().equals(site.method().owner().name);
            if (!isComponent && !(bootstrap.endsWith("SwitchBootstraps") && isCaseLabel(argument))) {
                checkConstant(site, argument);
            }
        }
    }

    /**
     * In a pattern switch, a qualified enum constant and a primitive type are computed constants. They are the only ones
     * that Java compiles to.
     */
    private static boolean isCaseLabel(Object argument) {
        if (!(argument instanceof ConstantDynamic label)
                || !label.getBootstrapMethod().getOwner().equals("java/lang/invoke/ConstantBootstraps")) {
            return false;
        } else if (label.getBootstrapMethodArgumentCount() == 0) {
            return label.getBootstrapMethod().getName().equals("primitiveClass");
        } else if (!(label.getBootstrapMethodArgument(0) instanceof Handle factory)
                || !CASE_LABEL_FACTORIES.contains(factory.getOwner() + "." + factory.getName())) {
            return false;
        }
        for (int i = 1; i < label.getBootstrapMethodArgumentCount(); i++) {
            Object part = label.getBootstrapMethodArgument(i);
            if (!(part instanceof String) && !isCaseLabel(part)) {
                return false;
            }
        }
        return true;
    }

    private void refuseUnknown(Site site, String owner, String name) {
        String member = dotted(owner) + "." + name;
        if (isProvided(owner) || owner.startsWith("javax/") || owner.startsWith("com/sun/")) {
            refuseMember(site, owner, name, member);
        } else {
            judge.refuse(
                    RefusalCode.MISSING_CODE,
                    site,
                    member + " is not in the jar",
                    "put every library that the program uses into its jar, in the version it was compiled against.");
        }
    }

    private void refuseNative(Site site, Method method) {
        judge.refuse(RefusalCode.NATIVE_CODE, site, method + " is native", "do the computation in Java.");
    }

    private void refuseMember(Site site, String owner, String name, String shown) {
        refuse(site, owner, name, shown + " is not known to behave the same in every run");
    }

    private void refuse(Site site, String owner, String name, String problem) {
        Advice advice = Advice.about(owner, name);
        judge.refuse(advice.code(), site, problem, advice.instead());
    }

    /** The hierarchy reads only the JDK's base, but a class of its other modules is no more missing than those are. */
    private boolean isProvided(String name) {
        return Hierarchy.isPlatform(name) || (ProgramLoader.isProvided(dotted(name)) && hierarchy.find(name) == null);
    }

    private static List<String> parents(ClassNode type) {
        List<String> parents = new ArrayList<>(type.interfaces);
        parents.add(type.superName);
        return parents;
    }

    private static String dotted(String internalName) {
        return internalName.replace('/', '.');
    }
}
