package idem.verifier.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.InvalidInputException;
import idem.verifier.MemoryInput;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these lists, {@code @} stands for the hash of a sound file, and {@code %} for the same in capitals. */
class InputSumsTest {
    private static final String HASH = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    private static final String FILE = "claims/Z\u00fcrich 1.csv";
    private static final String ON_WINDOWS = "claims\\Z\u00fcrich 1.csv";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "@  other\n@  " + FILE + "\n",
                "@ *" + FILE,
                "@ " + FILE + "\n",
                "@  ./other\0@  ./" + FILE + "\0",
                "# from the broker\n\n@  " + FILE + "\n\n",
                "@  ./SHA256SUMS\n@  .//" + FILE + "\n",
                "@  in/other\n@  in/" + FILE + "\n",
                "@  /home/ann/in/" + FILE + "\n",
                "@  claims/zu\u0308rich 1.CSV\n",
                "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA512\n\n@  " + FILE
                        + "\n-----BEGIN PGP SIGNATURE-----\nComment: a-b\n\niHUEARYKAB0WIQ+/\n=k3Zq\n-----END PGP SIGNATURE-----\n",
                "SHA256 (" + FILE + ") = @\n",
                "SHA2-256(" + FILE + ")= @\n",
                "\uFEFF%  .\\" + ON_WINDOWS + "\r\n",
                "SHA256 hash of " + ON_WINDOWS + ":\r\n@\r\nCertUtil: -hashfile command completed successfully.\r\n",
                "SHA256 hash of file " + ON_WINDOWS + ":\r\nba 78 16 bf 8f 01 cf ea 41 41 40 de 5d ae 22 23"
                        + " b0 03 61 a3 96 17 7a 9c b4 10 ff 61 f2 00 15 ad\r\n",
                "\r\nAlgorithm       Hash        Path  \r\n---------       ----        ----  \r\n"
                        + "SHA256          %       C:\\in\\other   \r\nSHA256          %       C:\\in\\" + ON_WINDOWS
                        + "  \r\n\r\n",
                "\r\nAlgorithm : SHA256\r\nHash      : %\r\nPath      : \\\\nas\\in\\" + ON_WINDOWS + "\r\n\r\n",
                "#TYPE Microsoft.Powershell.Utility.FileHash\r\n\"Algorithm\",\"Hash\",\"Path\"\r\n"
                        + "\"SHA256\",\"%\",\"C:\\in\\" + ON_WINDOWS + "\"\r\n"
            })
    void aListPassesTheSoundFileAndRefusesAnother(String list) {
        assertGuards(FILE, "SHA256SUMS", bytesOf(list, UTF_8));
    }

    @Test
    void soDoesOneInTheEncodingsOfWindows() {
        assertGuards(FILE, "SHA256SUMS", bytesOf("\uFEFF%  " + FILE + "\r\n", UTF_16LE));
        assertGuards(FILE, "sha256sums.txt", bytesOf("%  " + FILE + "\r\n", ISO_8859_1));
    }

    @Test
    void namesAreTakenFromTheListsOwnFolderAndMayHaveEscapes() {
        assertGuards("a/b", "a/SHA256SUMS", bytesOf("@  b\n@  ../other\n", UTF_8));
        assertGuards("a/other", "a/SHA256SUMS", bytesOf("@  other\n", UTF_8));
        assertGuards("a\\n\nb", "SHA256SUMS", bytesOf("\\@  a\\\\n\\nb\n", UTF_8));
        assertGuards("Other", "SHA256SUMS", bytesOf("@  Other\n", UTF_8));
    }

    @Test
    void aListedFileMustBeThere() {
        for (String name : List.of("lost", "sub/other", "../other", "t.csv")) {
            assertRefused("@  other\n@  " + name + "\n", "SHA256SUMS:2: lists " + name + ", which the input lacks");
        }
        assertRefused("@  in/other\n@  in/lost\n", "SHA256SUMS:2: lists in/lost");
        assertRefused("@  claims/SHA256SUMS\n", "SHA256SUMS:1: lists claims/SHA256SUMS");
        assertRefused("SHA256   %   C:\\in\\oth...\r\n", "PowerShell has cut the name short");
    }

    @Test
    void everyLineMustBeReadable() {
        for (String line :
                List.of("@", "@  ", "0@  other", "900150983cd24fb0d6963f7d28e17f72  other", "ba78", "\u0001")) {
            assertRefused("@  other\r\n\r\n" + line, "SHA256SUMS:3: ");
        }
        assertRefused("@  other\nCertUtil: -hashfile command FAILED: 0x80070002\n", "SHA256SUMS:2: this is not");
        assertRefused("", "lists no file");
        assertRefused("# nothing\n", "lists no file");
    }

    @Test
    void aFileThatIsListedTwiceMustHaveBothHashes() {
        assertRefused("@  other\n" + "0".repeat(64) + "  other\n", "other: has another SHA-256 than line 2");
    }

    private static void assertGuards(String file, String name, byte[] list) {
        check(Map.of(name, list, file, bytesOf("abc", UTF_8)));
        assertThatThrownBy(() -> check(Map.of(name, list, file, bytesOf("ab", UTF_8))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file + ": has another SHA-256");
    }

    private static void assertRefused(String list, String message) {
        assertThatThrownBy(() -> check(Map.of("SHA256SUMS", bytesOf(list, UTF_8))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }

    private static void check(Map<String, byte[]> files) {
        Map<String, byte[]> all = new HashMap<>(files);
        all.put("other", bytesOf("abc", UTF_8));
        all.put("t.csv.gz", bytesOf("unlisted", UTF_8));
        var input = new MemoryInput(all);
        InputSums.of(input, _ -> false)
                .orElseThrow()
                .check(file -> input.open(file).sha256());
    }

    private static byte[] bytesOf(String text, Charset charset) {
        return text.replace("@", HASH)
                .replace("%", HASH.toUpperCase(Locale.ROOT))
                .getBytes(charset);
    }
}
