package idem.engine.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The lambdas of the JDK and of Idem's runtime, such as the one {@code Comparator.comparing} returns. Their classes are
 * spun at run time and have no lasting name, so an image holds a recipe for an equivalent class. The captured values
 * are fields like any other.
 *
 * <pre>
 * recipe = host  (captures)interface  method  descriptor  target's kind  owner  name  descriptor  marker*
 * </pre>
 */
final class HiddenLambdas {
    private static final String SEPARATOR = " ";
    private static final String SUFFIX = "$$Lambda";
    private static final int FIXED_PARTS = 8;
    private static final ClassLoader LOADER = HiddenLambdas.class.getClassLoader();
    private static final Map<String, Class<?>> REMADE = new ConcurrentHashMap<>();
    private static final ClassValue<String> RECIPES = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> lambda) {
            try {
                return describe(lambda);
            } catch (ReflectiveOperationException e) {
                throw new ImageException(
                        "a checkpoint met a " + lambda.getName() + ", a hidden class that it can't describe", e);
            }
        }
    };

    private HiddenLambdas() {}

    static boolean isRecipe(String name) {
        return name.contains(SEPARATOR + "(");
    }

    static String recipeOf(Class<?> lambda) {
        return RECIPES.get(lambda);
    }

    static Class<?> remake(String recipe) {
        return REMADE.computeIfAbsent(recipe, HiddenLambdas::spin);
    }

    static String hostOf(String recipe) {
        return recipe.substring(0, recipe.indexOf(SEPARATOR));
    }

    /** Says whether the host's own code has a lambda with the recipe's target. */
    static boolean isInItsHost(String recipe) {
        List<String> parts = List.of(recipe.split(SEPARATOR));
        String name = parts.get(4).equals("new") ? ConstantDescs.INIT_NAME : parts.get(6);
        try (InputStream host = LOADER.getResourceAsStream(parts.get(0).replace('.', '/') + ".class")) {
            Class<?> owner = Class.forName(parts.get(5), false, LOADER);
            for (PoolEntry entry : ClassFile.of()
                    .parse(Objects.requireNonNull(host).readAllBytes())
                    .constantPool()) {
                if (entry instanceof MethodHandleEntry handle
                        && handle.reference().name().equalsString(name)
                        && handle.reference().type().equalsString(parts.get(7))) {
                    Class<?> named = Class.forName(
                            handle.reference().owner().asInternalName().replace('/', '.'), false, LOADER);
                    // The other handles of a class are those of its bootstrap methods.
                    if (owner.isAssignableFrom(named) && !parts.get(7).startsWith("(Ljava/lang/invoke/")) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException | ClassNotFoundException e) {
            throw JdkInternals.failed("the host of the lambda `" + recipe + "`", e);
        }
    }

    private static String describe(Class<?> lambda) throws ReflectiveOperationException {
        int suffix = lambda.getName().indexOf(SUFFIX);
        List<Method> methods = new ArrayList<>();
        for (Method method : lambda.getDeclaredMethods()) {
            if (Modifier.isPublic(method.getModifiers())) {
                methods.add(method);
            }
        }
        if (suffix < 0 || methods.size() != 1) {
            throw new NoSuchMethodException("it is not a lambda with one method");
        }
        Class<?>[] interfaces = lambda.getInterfaces();
        Class<?>[] captures = lambda.getDeclaredConstructors()[0].getParameterTypes();
        Executable target = targetOf(lambda);
        List<String> parts = new ArrayList<>(List.of(
                Class.forName(lambda.getName().substring(0, suffix), false, LOADER)
                        .getName(),
                MethodType.methodType(interfaces[0], captures).descriptorString(),
                methods.getFirst().getName(),
                descriptorOf(methods.getFirst()),
                !(target instanceof Method) ? "new" : Modifier.isStatic(target.getModifiers()) ? "static" : "virtual",
                target.getDeclaringClass().getName(),
                target.getName(),
                descriptorOf(target)));
        for (int i = 1; i < interfaces.length; i++) {
            parts.add(interfaces[i].getName());
        }
        return String.join(SEPARATOR, parts);
    }

    /** Returns the one method that the class calls for its own sake, and not to construct itself or convert a value. */
    private static Executable targetOf(Class<?> lambda) throws NoSuchMethodException {
        List<Executable> conversions = new ArrayList<>();
        for (Executable called : JdkInternals.calledBy(lambda)) {
            Class<?> owner = called.getDeclaringClass();
            if (isConversion(called)) {
                conversions.add(called);
            } else if (called instanceof Method || (owner != Object.class && owner != SerializedLambda.class)) {
                return called;
            }
        }
        if (conversions.isEmpty()) {
            throw new NoSuchMethodException("it calls no method");
        }
        return conversions.getFirst();
    }

    private static boolean isConversion(Executable called) {
        Class<?> owner = called.getDeclaringClass();
        if (owner != Number.class && Kind.of(owner) != Kind.BOX) {
            return false;
        }
        return called.getParameterCount() == 0
                ? called.getName().endsWith("Value")
                : called.getName().equals("valueOf") && called.getParameterTypes()[0].isPrimitive();
    }

    private static String descriptorOf(Executable executable) {
        Class<?> returned = executable instanceof Method method ? method.getReturnType() : void.class;
        return MethodType.methodType(returned, executable.getParameterTypes()).descriptorString();
    }

    private static Class<?> spin(String recipe) {
        List<String> parts = List.of(recipe.split(SEPARATOR));
        try {
            MethodHandles.Lookup host = JdkInternals.lookupIn(Class.forName(parts.get(0), false, LOADER));
            MethodType factory = typeOf(parts.get(1));
            MethodType erased = typeOf(parts.get(3));
            Class<?> owner = Class.forName(parts.get(5), false, LOADER);
            MethodHandle target = switch (parts.get(4)) {
                case "new" -> host.findConstructor(owner, typeOf(parts.get(7)));
                case "static" -> host.findStatic(owner, parts.get(6), typeOf(parts.get(7)));
                default -> host.findVirtual(owner, parts.get(6), typeOf(parts.get(7)));
            };
            int flags = LambdaMetafactory.FLAG_MARKERS;
            List<Object> arguments = new ArrayList<>();
            for (String marker : parts.subList(FIXED_PARTS, parts.size())) {
                arguments.add(Class.forName(marker, false, LOADER));
            }
            if (arguments.contains(Serializable.class) || Serializable.class.isAssignableFrom(factory.returnType())) {
                flags |= LambdaMetafactory.FLAG_SERIALIZABLE;
            }
            MethodType specific = narrow(erased, target.type().dropParameterTypes(0, factory.parameterCount()));
            arguments.addAll(0, List.of(erased, target, specific, flags, arguments.size()));
            return LambdaMetafactory.altMetafactory(host, parts.get(2), factory, arguments.toArray())
                    .getTarget()
                    .invokeWithArguments(zerosFor(factory))
                    .getClass();
        } catch (Throwable e) {
            throw JdkInternals.failed("the target of the lambda `" + recipe + "`", e);
        }
    }

    /** Narrows the interface method's parameters to what the target takes, as the compiler had done. */
    private static MethodType narrow(MethodType erased, MethodType target) {
        MethodType specific = erased;
        MethodType boxed = target.wrap();
        for (int i = 0; i < erased.parameterCount(); i++) {
            if (erased.parameterType(i).isAssignableFrom(boxed.parameterType(i))) {
                specific = specific.changeParameterType(i, boxed.parameterType(i));
            }
        }
        return specific;
    }

    private static Object[] zerosFor(MethodType factory) {
        Object[] zeros = new Object[factory.parameterCount()];
        for (int i = 0; i < zeros.length; i++) {
            zeros[i] = Array.get(Array.newInstance(factory.parameterType(i), 1), 0);
        }
        return zeros;
    }

    private static MethodType typeOf(String descriptor) {
        return MethodType.fromMethodDescriptorString(descriptor, LOADER);
    }
}
