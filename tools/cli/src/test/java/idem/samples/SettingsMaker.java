package idem.samples;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Publishes settings for a later run. */
public final class SettingsMaker implements Program {
    public interface Maker {
        void start();
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("settings.csv");
        wiring.create("maker", Maker.class, () -> results.publish("settings.csv", "key,value\nrate,2\nterm,1\n"))
                .start();
    }
}
