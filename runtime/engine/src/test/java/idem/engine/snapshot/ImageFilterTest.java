package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.ports.BlobRef;
import idem.verifier.ProgramLoader;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Images that only an altered client could write. {@link ExactStateTest} has those that must pass. */
class ImageFilterTest {
    private final StaticObjects statics = StaticObjects.of(new TreeMap<>(), new ProgramLoader(new TreeMap<>()));

    @Test
    void rejectsClassesThatNoProgramCanHold() {
        assertRejected(new File("key.pem"), "a java.io.File");
        assertRejected(new BlobRef("", 0, List.of()), "a idem.engine.ports.BlobRef");
        assertRejected((Function<String, String>) System::getProperty, "the lambda");
    }

    @Test
    void rejectsALambdaOfTheJdksWithAnotherTarget() {
        String recipe =
                HiddenLambdas.recipeOf(Comparator.comparing(String::length).getClass());
        List<String> parts = new ArrayList<>(List.of(recipe.split(" ")).subList(0, 4));
        parts.add("static java.lang.System getProperty (Ljava/lang/String;)Ljava/lang/String;");

        ImageFilter.checkName(recipe);
        assertThatThrownBy(() -> ImageFilter.checkName(String.join(" ", parts)))
                .isInstanceOf(ImageFilter.Rejected.class);
    }

    @Test
    void rejectsAFieldOfTheWrongType() {
        var list = new ArrayList<>();
        RawFields.putReference(list, offsetIn(list, "elementData"), new long[1]);

        assertRejected(list, "a long[] in the field elementData");
    }

    @Test
    void rejectsObjectsThatReachBeyondTheirArrays() throws Exception {
        ByteBuffer moved = ByteBuffer.allocate(8);
        RawFields.putLong(moved, offsetIn(moved, "address"), 1 << 20);
        ByteBuffer stretched = ByteBuffer.allocate(8);
        RawFields.putInt(stretched, offsetIn(stretched, "capacity"), 9);
        var text = new StringBuilder();
        RawFields.putInt(text, offsetIn(text, "count"), 17);
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        Object engine = RawFields.getReference(digest, offsetIn(digest, "digestSpi"));
        RawFields.putReference(engine, offsetIn(engine, "state"), new int[1]);

        List.of(moved, stretched, text, engine).forEach(forged -> assertRejected(forged, "reaches beyond its array"));
    }

    @Test
    void rejectsTheJdksOwnTables() throws Exception {
        assertRejected(RawFields.getStatic(Base64.Encoder.class.getDeclaredField("toBase64")), "all runs share");
        assertRejected(RawFields.getStatic(ZoneOffset.class.getDeclaredField("ID_CACHE")), "all runs share");
    }

    @Test
    void rejectsTheRowThatAllDecodersShare() throws Exception {
        Object row = RawFields.getStatic(Class.forName("sun.nio.cs.DoubleByte").getDeclaredField("B2C_UNMAPPABLE"));

        Object decoder = Charset.forName("GBK").newDecoder();
        Object table = RawFields.getReference(decoder, offsetIn(decoder, "b2c"));

        assertRejected(row, "all runs share");
        assertRejected(table, "all runs share");
        assertRejected(List.of(decoder, List.of(List.of(table))), "all runs share");
    }

    @Test
    void acceptsSharedArraysWhereTheJdkPutsThem() {
        List<Object> honest = new ArrayList<>(List.of(Base64.getMimeEncoder().withoutPadding()));
        Charset.availableCharsets().values().forEach(charset -> honest.add(charset.newDecoder()));
        var out = new ImageWriter(statics);
        out.writeGraph(honest, NONE);

        assertThat((List<?>)
                        ImageReader.fromClient(statics, out.finish().blob()).readGraph(NONE))
                .hasSameSizeAs(honest);
    }

    private void assertRejected(Object state, String why) {
        var out = new ImageWriter(statics);
        out.writeGraph(state, NONE);
        byte[] image = out.finish().blob();

        assertThat(new ImageReader(statics, List.of(image)).readGraph(NONE))
                .as("from a node")
                .isNotNull();
        assertThatThrownBy(() -> ImageReader.fromClient(statics, image).readGraph(NONE))
                .isInstanceOf(ImageFilter.Rejected.class)
                .hasMessageContaining(why);
    }

    private static long offsetIn(Object object, String field) {
        return Layout.of(object.getClass()).offsetOf(field);
    }
}
