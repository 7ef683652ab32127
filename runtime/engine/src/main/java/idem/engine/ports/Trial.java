package idem.engine.ports;


public final class Trial {
    private static final java.util.Set<String> OFF = java.util.Set.of(System.getProperty("idem.without", "").split(","));
    public static final boolean SPEEDS = !OFF.contains("speeds"), DIRECT = !OFF.contains("direct"), PHASE = !OFF.contains("phase"), MOVES = !OFF.contains("moves");
}
