package idem.engine.calls;

import idem.api.Future;
import idem.verifier.graph.Interfaces;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which methods of an interface are requests, and in what order they are numbered. */
public final class Requests {
    private static final Set<String> OF_OBJECT =
            Set.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;");

    private static final ClassValue<List<String>> NUMBERED = new ClassValue<>() {
        @Override
        protected List<String> computeValue(Class<?> type) {
            return of(type).stream().map(Requests::signature).toList();
        }
    };

    private Requests() {}

    static List<Method> of(Class<?> type) {
        SortedMap<String, Method> bySignature = new TreeMap<>();
        for (Method method : type.getMethods()) {
            if (Modifier.isAbstract(method.getModifiers())) {
                bySignature.put(signature(method), method);
            }
        }
        bySignature.keySet().removeAll(OF_OBJECT);
        return List.copyOf(bySignature.values());
    }

    /** Lists each request's name and descriptor, by its number. */
    public static List<String> signaturesOf(Class<?> type) {
        return NUMBERED.get(type);
    }

    public static int numberOf(Class<?> type, Method request) {
        return NUMBERED.get(type).indexOf(signature(request));
    }

    /** Puts the words that a stub would put for these arguments, of which the primitive ones are boxed. */
    public static void encode(Method request, @Nullable Object[] arguments, Values values, WordWriter out) {
        Class<?>[] parameters = request.getParameterTypes();
        for (int i = 0; i < parameters.length; i++) {
            Object argument = arguments[i];
            if (argument != null && parameters[i].isPrimitive()) {
                Primitives.write(Primitives.tagOf(parameters[i]), argument, out);
            } else {
                values.write(argument, out);
            }
        }
    }

    /** {@return whether an active object could stand behind {@code type}} */
    static boolean canBeActive(Class<?> type) {
        if (!type.isInterface() || type.isSealed() || type.isAnnotation() || Interfaces.isTooLarge(type)) {
            return false;
        }
        for (Method request : of(type)) {
            if (request.getReturnType() != void.class && request.getReturnType() != Future.class) {
                return false;
            }
        }
        return true;
    }

    /** {@return the name followed by the JVM descriptor} */
    static String signature(Method method) {
        MethodType type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
        return method.getName().concat(type.toMethodDescriptorString());
    }
}
