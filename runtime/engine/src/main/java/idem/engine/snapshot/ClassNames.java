package idem.engine.snapshot;

/** Names classes so that another JVM can find or remake them. */
final class ClassNames {
    private ClassNames() {}

    static String nameOf(Class<?> type) {
        return type.isHidden() ? HiddenLambdas.recipeOf(type) : type.getName();
    }

    static Class<?> find(String name, ClassLoader programLoader) {
        if (HiddenLambdas.isRecipe(name)) {
            return HiddenLambdas.remake(name);
        }
        Class<?> primitive = Class.forPrimitiveName(name);
        if (primitive != null) {
            return primitive;
        }
        try {
            return Class.forName(name, false, programLoader);
        } catch (ClassNotFoundException _) {
            return findInEngine(name);
        }
    }

    /** A graph may hold the engine's own objects, which a program's loader does not see. */
    private static Class<?> findInEngine(String name) {
        try {
            return Class.forName(name);
        } catch (ClassNotFoundException e) {
            throw new ImageException(
                    "the image holds a " + name + ", which this program lacks; read it with the same program", e);
        }
    }
}
