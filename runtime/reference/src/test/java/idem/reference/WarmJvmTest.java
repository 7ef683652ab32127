package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A JVM that the launcher did not start may have compiled code wrongly before Idem is loaded into it. */
class WarmJvmTest {
    /** Its methods stand for the JDK's, which are not rewritten. */
    static final class HotAlready {
        public static void main(String[] arguments) {
            long[] block = new Random(1).longs(1000).toArray();
            boolean isJudge = Boolean.parseBoolean(arguments[0]);
            LongSupplier method = isJudge ? () -> masked(40_000) : () -> rotated(block);
            long right = method.getAsLong();
            var _ = wrongAnswers(method, right);
            JvmSettings.require();
            if (isJudge) {
                OptimizingCompiler.turnOff();
            }
            System.out.print(wrongAnswers(method, right) + " wrong");
        }

        private static int wrongAnswers(LongSupplier method, long right) {
            int wrong = 0;
            for (int call = 0; call < 20_000; call++) {
                wrong += method.getAsLong() == right ? 0 : 1;
            }
            return wrong;
        }

        /** A flag keeps this right. */
        private static long rotated(long[] block) {
            long sum = 0;
            for (int i = 0; i < block.length; i++) {
                sum ^= Long.rotateLeft(block[i], i);
            }
            return sum;
        }

        /** No flag does that for this. */
        private static long masked(int start) {
            long sum = 0;
            for (int i = start & 0xffff; i > 0; i = (i - 1) & 0x7fff) {
                sum += i;
            }
            return sum;
        }
    }

    static final class PartialInlining {
        public static void main(String[] flag) {
            JvmSettings.require();
            var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            System.out.print(jvm.getVMOption(flag[0]).getValue());
        }
    }

    static final class ManyLoaders {
        public static void main(String[] count) throws Exception {
            List<URL> classPath = new ArrayList<>();
            for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
                classPath.add(Path.of(entry).toUri().toURL());
            }
            var together = new CyclicBarrier(Integer.parseInt(count[0]));
            Callable<Object> discard = () -> {
                var loader = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
                Method method = loader.loadClass("idem.verifier.CompiledCode").getDeclaredMethod("discard");
                method.setAccessible(true);
                together.await();
                return method.invoke(null);
            };
            try (var threads = Executors.newCachedThreadPool()) {
                for (Future<Object> done : threads.invokeAll(Collections.nCopies(together.getParties(), discard))) {
                    System.out.print(done.get());
                }
            }
        }
    }

    @Test
    void severalCopiesOfIdemMayDiscardCodeAtOnce() throws Exception {
        assertThat(HotJvm.output(ManyLoaders.class, "16")).isEqualTo("true".repeat(16));
    }

    /** The JVM turns this on for Intel's processors with AVX-512, and warns where it can't be had. */
    @Test
    void shortCopiesAreNotInlinedWithMasks() throws Exception {
        String flag = "ArrayOperationPartialInlineSize";
        assertThat(HotJvm.output(
                        PartialInlining.class,
                        flag,
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:" + flag + "=32",
                        "-XX:-PrintWarnings"))
                .isEqualTo("0");
    }

    @Test
    void whatWasCompiledWithTheUsualFlagsIsDiscarded() throws Exception {
        assertThat(HotJvm.output(HotAlready.class, "false")).isEqualTo("0 wrong");
    }

    @Test
    void c2CanBeTurnedOffAltogether() throws Exception {
        assertThat(HotJvm.output(HotAlready.class, "true")).isEqualTo("0 wrong");
    }
}
