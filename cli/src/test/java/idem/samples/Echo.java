package idem.samples;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.nio.charset.StandardCharsets;

/** Publishes the name and the bytes of its first input file. Then it does what that name says, if anything. */
public final class Echo implements Program {
    public interface Voice {
        void speak();
    }

    @Override
    public void wire(Wiring wiring) {
        String name = wiring.input().files().getFirst();
        byte[] content = wiring.input().bytes(name);
        Publisher results = wiring.publisher("*.txt");
        wiring.create("voice", Voice.class, () -> {
                    results.publish("name.txt", name.getBytes(StandardCharsets.UTF_8));
                    results.publish("echo.txt", content);
                    if (name.equals("halt")) {
                        throw new IllegalStateException("told to\u001b halt");
                    }
                    if (name.equals("overflow")) {
                        results.publish("depth.txt", Integer.toString(descend(1)));
                    }
                })
                .speak();
    }

    private static int descend(int depth) {
        return depth == 0 ? 0 : 1 + descend(depth | 2);
    }
}
