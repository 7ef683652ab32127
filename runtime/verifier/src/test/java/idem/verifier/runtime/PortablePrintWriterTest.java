package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InterruptedIOException;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class PortablePrintWriterTest {
    @Test
    void aProgramsWriterCannotInterruptItsThread() {
        var printer = new PortablePrintWriter(new Writer() {
            @Override
            public void write(char[] characters, int from, int length) throws InterruptedIOException {
                throw new InterruptedIOException();
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        });
        printer.write('a');
        printer.write(new char[1]);
        printer.println("a");

        assertThat(Thread.interrupted()).isFalse();
    }
}
