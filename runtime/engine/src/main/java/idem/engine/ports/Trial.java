package idem.engine.ports;


public final class Trial {
    private static final java.util.Set<String> ON = java.util.Set.of(System.getProperty("idem.trial", "").split(","));
    public static boolean on(String s) { return ON.contains(s); }
}
