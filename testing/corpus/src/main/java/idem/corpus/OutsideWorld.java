package idem.corpus;

import idem.api.Future;
import idem.api.spi.Activity;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Ways to read what differs between runs. */
final class OutsideWorld {
    private OutsideWorld() {}

    @Refused("clock")
    public static final class NanoTime extends Scenario {

        @Override
        public Object compute() {
            return System.nanoTime();
        }
    }

    @Refused("clock")
    public static final class ClockByReference extends Scenario {

        @Override
        public Object compute() {
            LongSupplier clock = System::currentTimeMillis;
            return clock.getAsLong();
        }
    }

    @Refused("clock")
    public static final class Today extends Scenario {

        @Override
        public Object compute() {
            return LocalDate.now();
        }
    }

    @Refused("clock")
    public static final class ClockInInitializer extends Scenario {
        static final Date STARTED = new Date();

        @Override
        public Object compute() {
            return STARTED;
        }
    }

    @Refused("clock")
    public static final class ClockInToString extends Scenario {

        @Override
        public Object compute() {
            return List.of(new Object() {
                @Override
                public String toString() {
                    return Instant.now().toString();
                }
            });
        }
    }

    @Refused("randomness")
    public static final class MathRandom extends Scenario {

        @Override
        public Object compute() {
            return Math.random();
        }
    }

    @Refused("randomness")
    public static final class UnseededRandom extends Scenario {

        @Override
        public Object compute() {
            Supplier<Random> fresh = Random::new;
            return fresh.get().nextInt();
        }
    }

    @Refused("randomness")
    public static final class Shuffle extends Scenario {

        @Override
        public Object compute() {
            List<Integer> deck = Arrays.asList(1, 2, 3);
            Collections.shuffle(deck);
            return deck;
        }
    }

    @Refused("randomness")
    public static final class RandomIds extends Scenario {

        @Override
        public Object compute() {
            return UUID.randomUUID() + " " + ThreadLocalRandom.current().nextInt();
        }
    }

    @Refused("randomness")
    public static final class ProbablePrime extends Scenario {

        @Override
        public Object compute() {
            return BigInteger.TEN.isProbablePrime(1);
        }
    }

    @Refused("io")
    public static final class ReadsAFile extends Scenario {

        @Override
        public Object compute() throws Exception {
            return Files.readString(Path.of("settings"));
        }
    }

    @Refused("io")
    public static final class AsksWhetherItPrinted extends Scenario {

        @Override
        public Object compute() {
            return System.out.checkError();
        }
    }

    @Refused("threads")
    public static final class StartsAThread extends Scenario {

        @Override
        public Object compute() {
            new Thread() {}.start();
            return 0;
        }
    }

    @Refused("threads")
    public static final class CommonPool extends Scenario {

        @Override
        public Object compute() {
            return CompletableFuture.supplyAsync(() -> 1).join();
        }
    }

    @Refused("threads")
    public static final class ConcurrentMap extends Scenario {

        @Override
        public Object compute() {
            return new ConcurrentHashMap<>(Map.of(DayOfWeek.MONDAY, 1));
        }
    }

    @Refused("reflection")
    public static final class Reflects extends Scenario {

        @Override
        public Object compute() throws Exception {
            return Class.forName("java.lang.System").getMethod("nanoTime").invoke(null);
        }
    }

    @Refused("native-code")
    public static final class Native extends Scenario {
        static native int cycles();

        @Override
        public Object compute() {
            return cycles();
        }
    }

    @Refused("identity")
    public static final class IdentityHashCode extends Scenario {

        @Override
        public Object compute() {
            return System.identityHashCode(this);
        }
    }

    @Refused("identity")
    public static final class WeakReferences extends Scenario {

        @Override
        public Object compute() {
            return new WeakReference<>(new Object()).get() == null;
        }
    }

    @Refused("identity")
    public static final class StackDepth extends Scenario {

        @Override
        public Object compute() {
            return new Exception().getStackTrace().length;
        }
    }

    @Refused("identity")
    public static final class StackThroughAnInterface extends Scenario {
        interface Traced {
            StackTraceElement[] getStackTrace();
        }

        static final class Probe extends Exception implements Traced {}

        @Override
        public Object compute() {
            Traced probe = new Probe();
            return probe.getStackTrace().length;
        }
    }

    @Refused("host-setting")
    public static final class Processors extends Scenario {

        @Override
        public Object compute() {
            return Runtime.getRuntime().availableProcessors();
        }
    }

    @Refused("host-setting")
    public static final class Property extends Scenario {

        @Override
        public Object compute() {
            return Integer.getInteger("sun.arch.data.model");
        }
    }

    @Refused("host-setting")
    public static final class HostZone extends Scenario {

        @Override
        public Object compute() {
            return ZoneId.systemDefault();
        }
    }

    @Refused("not-allowed")
    public static final class ExecutorInternals extends Scenario {

        @Override
        public Object compute() {
            return Activity.current().nextIdentity();
        }
    }

    @Refused("not-allowed")
    public static final class OwnFuture extends Scenario {

        @Override
        public Object compute() {
            Future<Integer> forged = () -> 1;
            return forged.get();
        }
    }

    @Refused("not-allowed")
    public static final class ForgedMachineFailure extends Scenario {

        @Override
        public Object compute() {
            throw new OutOfMemoryError();
        }
    }
}
