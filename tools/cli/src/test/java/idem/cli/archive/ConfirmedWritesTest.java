package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.verifier.MemoryInput;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server's yes, without the checksum, does not make an object written. */
@Timeout(100)
class ConfirmedWritesTest {
    @ParameterizedTest
    @ValueSource(ints = {3, Transfers.PIECE_BYTES + 3})
    void aServerThatIgnoresChecksumsMustGiveTheBytesBack(int size) throws IOException {
        assertThat(put(size, bytes -> bytes)).isEqualTo(new ObjectStore.Item("total", size, "tag"));

        assertThatThrownBy(() -> put(size, _ -> null))
                .hasMessageContaining("s3://runs/total, but now has no such object");
        assertThatThrownBy(() -> put(size, bytes -> Arrays.copyOf(bytes, size - 1)))
                .hasMessageContaining("other bytes");
        assertThatThrownBy(() -> put(size, bytes -> {
                    bytes[size - 1]++;
                    return bytes;
                }))
                .hasMessageContaining("other bytes");
    }

    @Test
    void whatIsOverwrittenRightAfterItWasConfirmedIsNotNotedAsSound(@TempDir Path folder) throws IOException {
        var input = MemoryInput.ofText(Map.of("claims.csv", "sound"));
        Map<String, String> hashes =
                Map.of("claims.csv", input.open("claims.csv").sha256());
        var store = new FolderStore(folder);
        var overwritten = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object answer = method.invoke(store, arguments);
                    if (method.getName().equals("put")
                            && arguments[0].toString().startsWith("inputs/")) {
                        store.put(arguments[0].toString(), "damaged");
                    }
                    return answer;
                });

        new Archive(overwritten).addInput(hashes, input);

        assertThat(new Archive(store).lackingInput(hashes)).containsExactly("claims.csv");
    }

    private static ObjectStore.Item put(int size, UnaryOperator<byte[]> kept) throws IOException {
        byte[] bytes = new byte[size];
        new Random(1).nextBytes(bytes);
        try (var server = new CarelessServer(kept)) {
            return server.store().put("total", FileContent.of(bytes));
        }
    }
}
