package idem.verifier.runtime;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.ref.Reference;
import java.text.NumberFormat;
import java.text.spi.DecimalFormatSymbolsProvider;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class JdkStaticsTest {
    @BeforeAll
    static void pin() {
        JdkStatics.pin();
    }

    @Test
    void noCurrencyChangesAtATimeThatAClockCouldShow() throws Exception {
        List<?> countries = (List<?>) RawFields.getStatic(Currency.class.getDeclaredField("specialCasesList"));

        assertThat(countries)
                .map(country ->
                        RawFields.getLong(country, Layout.of(country.getClass()).offsetOf("cutOverTime")))
                .containsOnly(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    @Test
    void localesThatPrintAlikeKeepTheirOwnFormats() {
        Locale british = Locale.of("en", "GB", "X");
        Locale ofNoCountry = Locale.of("en", "GB_X");
        DateTimeFormatter format = DateTimeFormatter.ofLocalizedDate(FormatStyle.SHORT);
        LocalDate day = LocalDate.of(2031, 1, 9);

        assertThat(british).hasToString(ofNoCountry.toString());
        assertThat(day.format(format.withLocale(british))).isEqualTo("09/01/2031");
        assertThat(day.format(format.withLocale(ofNoCountry))).isEqualTo("1/9/31");
    }

    /** Stages the moment at which another thread has stored the currency's code, and not yet its sign. */
    @Test
    void aCurrencysSignIsNeverReadFromAnEntryThatIsHalfFilled() throws Throwable {
        Locale locale = Locale.forLanguageTag("en-GB-x-half");
        Class<?> adapter = Class.forName("sun.util.locale.provider.LocaleProviderAdapter");
        Class<?> resources = Class.forName("sun.util.locale.provider.LocaleResources");
        var lookup = RawFields.trustedLookup();
        Object provider = lookup.findStatic(adapter, "getAdapter", methodType(adapter, Class.class, Locale.class))
                .invoke(DecimalFormatSymbolsProvider.class, locale);
        Object data = lookup.findVirtual(adapter, "getLocaleResources", methodType(resources, Locale.class))
                .invoke(provider, locale);
        Object[] entry =
                (Object[]) lookup.findVirtual(resources, "getDecimalFormatSymbolsData", methodType(Object[].class))
                        .invoke(data);

        entry[1] = Currency.getInstance(locale).getCurrencyCode();

        assertThat(NumberFormat.getCurrencyInstance(locale).format(1234.5)).isEqualTo("£1,234.50");
        Reference.reachabilityFence(entry);
    }
}
