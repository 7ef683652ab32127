package idem.samples;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;

/** Gives each byte of its input to a child of its own, which tells nobody. */
public final class Brood implements Program {
    public interface Member {
        void take(byte[] bytes);
    }

    @Override
    public void wire(Wiring wiring) {
        byte[] bytes = wiring.input().bytes("bytes");
        wiring.create("parent", Member.class, _ -> {
                    for (byte each : bytes) {
                        Idem.spawn(Member.class, (Integer _) -> _ -> {}, 0).take(new byte[] {each});
                    }
                })
                .take(new byte[0]);
    }
}
