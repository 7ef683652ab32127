package idem.verifier.runtime;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.reflect.Field;
import java.time.ZoneOffset;
import java.time.chrono.Chronology;
import java.time.chrono.HijrahChronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Fixes, for the whole process, the static state that the JDK consults in more places than a rewrite can reach. */
final class JdkStatics {
    private static final String FORMATTERS = "java.time.format.DateTimeFormatterBuilder$";
    private static final String LOCALES = "sun.util.locale.provider.";

    static {
        try {
            adoptAnnouncedCurrencies();
            relocatePredefinedFormatters();
            replaceCacheOfFormatters();
            replaceCachesOfLocaleData();
            // The first to ask for a calendar registers them all, and another who asks meanwhile may be told of none.
            var _ = Chronology.of("ISO");
            // This one reads its tables at its first use, without a lock, and resets the lengths of months as it does.
            var _ = HijrahChronology.INSTANCE.range(ChronoField.DAY_OF_MONTH);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("this JDK's caches of locale data are not those of Java 25", e);
        }
    }

    /**
     * The formatters that locales choose. Making one fills tables that are shared without a lock, so that of two objects
     * that format their first date together, one could fail.
     */
    private static final class LocalizedFormatters extends ConcurrentHashMap<String, Object> {
        /** A key names a locale by its {@code toString}, which another locale may share unless it is this simple. */
        private static final Pattern UNAMBIGUOUS = Pattern.compile("[^|]+\\|[a-z]+(_[A-Z]+)?\\|[^|]+");

        @Override
        public Object computeIfAbsent(String key, Function<? super String, ?> maker) {
            Object formatter = get(key);
            if (formatter == null) {
                synchronized (this) {
                    formatter = maker.apply(key);
                }
                if (UNAMBIGUOUS.matcher(key).matches()) {
                    put(key, formatter);
                }
            }
            return formatter;
        }
    }

    /** The data of each locale, which gets a {@link OnlyFinishedEntries} before anyone uses it. */
    private static final class DataByLocale extends ConcurrentHashMap<Locale, Object> {
        @Override
        public @Nullable Object putIfAbsent(Locale locale, Object data) {
            set(data, "cache", new OnlyFinishedEntries());
            return super.putIfAbsent(locale, data);
        }
    }

    /**
     * Keeps none of the entries that the JDK writes to after it has cached them. It makes up a zone's missing names in the
     * cached array, and a locale then inherits what was made up for its parent. It adds a currency's code to the cached
     * symbols of a number format, and only then its sign, so another thread could take null for that.
     */
    private static final class OnlyFinishedEntries extends ConcurrentHashMap<String, Object> {
        @Override
        public @Nullable Object put(String key, Object data) {
            return key.startsWith("TZN.") || key.equals("DFSD") ? null : super.put(key, data);
        }
    }

    private JdkStatics() {}

    /** Sets the defaults too, again for each program, since an application that embeds Idem may have changed them. */
    static void pin() {
        Locale.setDefault(Locale.US);
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    }

    /** The JDK reads the clock to tell whether a country has changed its currency yet. Here it always has. */
    private static void adoptAnnouncedCurrencies() throws ReflectiveOperationException {
        for (Object country : (List<?>) get("java.util.Currency", "specialCasesList")) {
            long changeMs = Layout.of(country.getClass()).offsetOf("cutOverTime");
            if (RawFields.getLong(country, changeMs) != Long.MAX_VALUE) {
                RawFields.putLong(country, changeMs, Long.MIN_VALUE);
            }
        }
    }

    /** Each took the host's locale, if anything in the process used dates before the first program was loaded. */
    private static void relocatePredefinedFormatters() throws IllegalAccessException {
        for (Field field : DateTimeFormatter.class.getFields()) {
            if (field.get(null) instanceof DateTimeFormatter formatter) {
                set(formatter, "locale", Locale.US);
            }
        }
    }

    private static void replaceCacheOfFormatters() throws Throwable {
        RawFields.trustedLookup()
                .findStaticSetter(
                        Class.forName(FORMATTERS + "LocalizedPrinterParser"), "FORMATTER_CACHE", ConcurrentMap.class)
                .invoke(new LocalizedFormatters());
    }

    private static void replaceCachesOfLocaleData() throws Throwable {
        Class<?> adapter = Class.forName(LOCALES + "LocaleProviderAdapter");
        Class<?> source = Class.forName(LOCALES + "LocaleProviderAdapter$Type");
        for (String name : List.of("CLDR", "FALLBACK")) {
            Object provider = RawFields.trustedLookup()
                    .findStatic(adapter, "forType", methodType(adapter, source))
                    .invoke(get(source.getName(), name));
            set(provider, "localeResourcesMap", new DataByLocale());
        }
        // These hold the names that the process asked for before now.
        ((Map<?, ?>) get(LOCALES + "TimeZoneNameUtility", "cachedDisplayNames")).clear();
        ((Map<?, ?>) get(LOCALES + "TimeZoneNameUtility", "cachedZoneData")).clear();
        ((Map<?, ?>) get(FORMATTERS + "ZoneTextPrinterParser", "cache")).clear();
    }

    private static Object get(String owner, String name) throws ReflectiveOperationException {
        Field field = Class.forName(owner).getDeclaredField(name);
        return Objects.requireNonNull(RawFields.getStatic(field), name);
    }

    private static void set(Object owner, String name, Object value) {
        RawFields.putReference(owner, Layout.of(owner.getClass()).offsetOf(name), value);
    }
}
