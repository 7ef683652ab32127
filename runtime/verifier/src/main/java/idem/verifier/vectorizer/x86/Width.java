package idem.verifier.vectorizer.x86;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.verifier.OptimizingCompiler;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/** The sets of vector instructions that kernels are compiled for. */
public enum Width {
    AVX2(4),
    AVX512(8);

    /** The widest that the JVM's own compiler may use. A JVM that does without optimization does without kernels too. */
    public static final Optional<Width> HERE = detect();

    private final int lanes;

    Width(int lanes) {
        this.lanes = lanes;
    }

    public int lanes() {
        return lanes;
    }

    int bytes() {
        return lanes * Long.BYTES;
    }

    private static Optional<Width> detect() {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").equals("amd64")
                || !OptimizingCompiler.isOn()) {
            return Optional.empty();
        }
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        int level = Integer.parseInt(jvm.getVMOption("UseAVX").getValue());
        int bytes = Integer.parseInt(jvm.getVMOption("MaxVectorSize").getValue());
        if (level < 2
                || bytes < AVX2.bytes()
                || jvm.getVMOption("UseFMA").getValue().equals("false")) {
            return Optional.empty();
        }
        return Optional.of(level > 2 && bytes >= AVX512.bytes() && Processor.HAS_USUAL_AVX512 ? AVX512 : AVX2);
    }
}
