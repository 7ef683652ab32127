package idem.verifier.jdk;

import idem.verifier.JvmSettings;
import idem.verifier.classes.Method;
import idem.verifier.heap.StaticObjects;
import idem.verifier.rewrite.Redirections;
import idem.verifier.runtime.Hashes;
import idem.verifier.runtime.Texts;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What Idem does about the JDK, as its own code says. A test takes one of them away, to see the hazard come back. */
final class Remedies {
    Predicate<Method> isRewritten;
    Predicate<String> isPinned =
            setting -> JvmSettings.PROPERTIES.contains(setting) || JvmSettings.FLAGS.containsKey(setting);
    Predicate<Class<?>> leavesHashToTheJdk = Hashes::isLeftToTheJdk;
    Predicate<Class<?>> leavesTextToTheJdk = Texts::isLeftToTheJdk;

    /** Whether a snapshot keeps the object by its number, even for a program that names no class of the JDK's. */
    Predicate<Object> isNumbered;

    Remedies(Jdk jdk) {
        StaticObjects statics = StaticObjects.of(new TreeMap<>(), Remedies.class.getClassLoader());
        isNumbered = object -> statics.numberOf(object) >= 0;
        isRewritten = method -> Redirections.isRewritten(jdk.hierarchy(), method);
    }
}
