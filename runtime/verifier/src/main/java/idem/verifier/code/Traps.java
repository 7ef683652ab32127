package idem.verifier.code;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.rewrite.CommonsMath;
import idem.verifier.rewrite.CommonsRng;
import idem.verifier.rewrite.DeadCode;
import idem.verifier.rewrite.Ejml;
import idem.verifier.rewrite.Locks;
import idem.verifier.rewrite.Throwing;
import idem.verifier.runtime.Unavailable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Puts {@code throw new Error(...)} before each instruction of a library's that would be refused, and deletes what can
 * then no longer run. No analysis can tell which of a library's branches a program takes, and this way it need not.
 * What is left is checked like the program's own code, so an instruction that is missed here is refused.
 */
final class Traps {
    private record Objection(RefusalCode code, String problem, String advice) {
        String messageAt(Site site) {
            return Unavailable.message(site.toString(), problem);
        }
    }

    private final Hierarchy hierarchy;
    private final Libraries libraries;
    private final Findings findings;
    private final Map<AbstractInsnNode, Objection> objections = new LinkedHashMap<>();
    private final Map<FieldNode, String> leftOut = new HashMap<>();
    private final PlatformUse platformUse;

    Traps(Hierarchy hierarchy, Libraries libraries, Findings findings) {
        this.hierarchy = hierarchy;
        this.libraries = libraries;
        this.findings = findings;
        this.platformUse = new PlatformUse(
                hierarchy,
                (code, site, problem, advice) ->
                        objections.putIfAbsent(site.instruction(), new Objection(code, problem, advice)));
    }

    /** Sets the traps in a method, if it is a library's. Its lambdas must already be classes. */
    void setIn(Method method) {
        if (!libraries.contains(method.owner().name)) {
            return;
        }
        Locks.removeFrom(method);
        CommonsMath.adapt(method, hierarchy);
        CommonsRng.adapt(method, hierarchy);
        Ejml.adapt(method);
        findObjections(method);
        if (!objections.isEmpty() && method.node().name.equals("<clinit>")) {
            Definition.in(method, hierarchy).stream()
                    .filter(definition -> definition.standsAlone() || libraries.onlyCaches(method.owner().name))
                    .forEach(definition -> leaveOutIfForbidden(definition, method));
        }
        if (objections.isEmpty()) {
            return;
        }
        InsnList code = method.node().instructions;
        Map<AbstractInsnNode, Objection> traps = new LinkedHashMap<>();
        objections.forEach((instruction, objection) -> {
            InsnList trap = Throwing.error(objection.messageAt(new Site(method, instruction)));
            traps.put(trap.getLast(), objection);
            code.insertBefore(instruction, trap);
        });
        method.node().maxStack += Throwing.STACK_WORDS;
        DeadCode.removeFrom(method);
        for (AbstractInsnNode instruction : code) {
            Objection objection = traps.get(instruction);
            if (objection != null) {
                warn(new Site(method, instruction), objection);
            }
        }
    }

    /** {@return the constants that are never computed, each with what to tell whoever reads it} */
    Map<FieldNode, String> leftOut() {
        return leftOut;
    }

    /** A logger, a lock or a pool among a class's constants should not cost it the others. */
    private void leaveOutIfForbidden(Definition definition, Method initializer) {
        for (AbstractInsnNode instruction : definition.instructions()) {
            Objection objection = objections.get(instruction);
            if (objection != null) {
                Site site = new Site(initializer, instruction);
                leftOut.put(definition.constant(), objection.messageAt(site));
                warn(site, objection);
                definition.instructions().forEach(objections::remove);
                InsnList code = initializer.node().instructions;
                // Two stack map frames may not meet.
                code.insertBefore(instruction, new InsnNode(Opcodes.NOP));
                definition.instructions().forEach(code::remove);
                return;
            }
        }
    }

    private void warn(Site site, Objection objection) {
        findings.warn(objection.code(), site, objection.problem(), objection.advice());
    }

    private void findObjections(Method method) {
        objections.clear();
        platformUse.checkCode(method);
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof TypeInsnNode creation && creation.getOpcode() == Opcodes.NEW) {
                ClassNode type = Hierarchy.isPlatform(creation.desc) ? null : hierarchy.find(creation.desc);
                if (type != null) {
                    platformUse.checkInstantiated(type, new Site(method, creation));
                }
            }
        }
    }
}
