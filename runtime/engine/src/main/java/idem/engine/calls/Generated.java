package idem.engine.calls;

/**
 * Names a generated class. It goes in the package of the type that it serves, which need not be public, and has a dash
 * in its name, which no class compiled from Java has.
 *
 * @param neighbour a class of the same package and loader
 */
record Generated(Class<?> neighbour, String name) {
    static Generated stubOf(Class<?> type) {
        return beside(type, "-Stub");
    }

    static Generated protocolOf(Class<?> type) {
        return beside(type, "-Protocol");
    }

    /** Names the class that casts to {@code type} on behalf of packages that can't see it. */
    static Generated castTo(Class<?> type) {
        return beside(innermost(type), "-Cast" + type.getName().lastIndexOf('['));
    }

    static Class<?> innermost(Class<?> type) {
        return type.isArray() ? innermost(type.getComponentType()) : type;
    }

    private static Generated beside(Class<?> type, String suffix) {
        if (type.getModule().isNamed()) {
            // Nothing can be added to the JDK's packages, but their interfaces are public.
            String flat = type.getName().replace('.', '-');
            return new Generated(Generated.class, Generated.class.getPackageName() + "." + flat + suffix);
        }
        return new Generated(type, type.getName().concat(suffix));
    }

    String internalName() {
        return name.replace('.', '/');
    }

    Class<?> load() throws ClassNotFoundException {
        return Class.forName(name, false, neighbour.getClassLoader());
    }

    boolean isDefined() {
        try {
            load();
            return true;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
