package idem.examples.fanout;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.common.Scramble;

/** Answers only once every holder has said that it holds the future of that answer. */
record PatientSource(Publisher results, Sender origin, Sender[] holders, int valueBytes, long work)
        implements Fanout.Source, Selective {
    @Override
    public Future<byte[]> value() {
        for (Sender holder : holders) {
            Idem.serve(holder);
        }
        results.publish("held.txt", holders.length + " hold the future\n");
        long seed = Scramble.mix(0, work);
        byte[] value = new byte[valueBytes];
        for (int i = 0; i < value.length; i++) {
            value[i] = (byte) Scramble.mix(seed + i);
        }
        results.publish("filled.txt", valueBytes + " bytes\n");
        return Future.of(value);
    }

    @Override
    public void held() {}

    @Override
    public Sender nextSender() {
        return origin;
    }
}
