package idem.engine.ports;


public final class Trial {
    private static final java.util.List<String> ON = java.util.List.of(System.getProperty("idem.trial", "").split(","));
    public static final boolean SLICES = ON.contains("slices"), HUBS = ON.contains("hubs"), RENO = ON.contains("reno"), DIRECT = ON.contains("direct"), RARE = ON.contains("rare");
}
