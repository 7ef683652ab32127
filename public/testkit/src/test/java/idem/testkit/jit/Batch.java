package idem.testkit.jit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;

/** A program of generated methods. Each is made from a seed of its own, and is named after it, so it can be run again alone. */
record Batch(Map<String, String> bodies) {
    static final String CLASS = "Generated";

    private static final String METHOD = """
            static long %s(int a, int b, long c, long d, double e, Memory memory) {
                int[] xs = memory.xs, ys = memory.ys;
                long[] ls = memory.ls;
                byte[] bs = memory.bs;
                char[] cs = memory.cs;
                Cell p = memory.p, q = memory.q;
                int i0 = 0, i1 = 1, i2 = 2, i3 = 3, n0, n1, n2;
                long r = 0, k0 = 0, k1 = 1, k2 = 2, k3 = 3;
                %s
            }
            """;

    static Batch of(long firstSeed, int methods) {
        Map<String, String> bodies = new LinkedHashMap<>();
        for (long seed = firstSeed; seed < firstSeed + methods; seed++) {
            // Neighbouring seeds would begin with nearly the same draw.
            bodies.put("m" + seed, Grammar.drawMethodBody(new Random(seed * 0x9E3779B97F4A7C15L >>> 8)));
        }
        return new Batch(bodies);
    }

    /** Leaves the source and the classes in {@code folder}. */
    void compileInto(Path folder) throws IOException {
        Path source = Files.writeString(folder.resolve(CLASS + ".java"), source());
        var errors = new StringWriter();
        var log = new PrintWriter(errors, true);
        String[] arguments = {"-nowarn", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString()};
        if (ToolProvider.findFirst("javac").orElseThrow().run(log, log, arguments) != 0) {
            throw new IllegalStateException("the grammar has given code that is not Java:\n" + errors);
        }
    }

    private String source() throws IOException {
        try (InputStream template = Batch.class.getResourceAsStream("Template.java.txt")) {
            String calls = bodies.keySet().stream()
                    .map(name -> "results.accept(\"%1$s\", hashOf(Generated::%1$s, %2$sL));"
                            .formatted(name, name.substring(1)))
                    .collect(Collectors.joining("\n"));
            String methods = bodies.entrySet().stream()
                    .map(body -> METHOD.formatted(body.getKey(), body.getValue()))
                    .collect(Collectors.joining("\n"));
            return new String(template.readAllBytes(), UTF_8)
                    .replace("/* CALLS */", calls)
                    .replace("/* METHODS */", methods);
        }
    }
}
