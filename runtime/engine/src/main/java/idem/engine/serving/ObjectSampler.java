package idem.engine.serving;

import idem.engine.replay.Sample;

/** Offers the turns of a shard's objects to a {@link Sample}, and goes away once that is closed. */
public final class ObjectSampler implements TurnObserver {
    private final Population population;
    private Sample sample;
    private int recordings;

    private ObjectSampler(Population population, Sample sample) {
        this.population = population;
        this.sample = sample;
    }

    public static void attach(Population population, Sample sample) {
        if (population.observer instanceof ObjectSampler present) {
            present.sample = sample;
        } else if (population.observer == null) {
            population.observer = new ObjectSampler(population, sample);
        }
    }

    @Override
    public void beginTurn(ActiveObject object) {
        if (object.recording == null
                && object.state != null
                && object.spool == null
                && sample.begin(object.state.getClass())) {
            recordings++;
            object.recording = new ObjectRecording(object, population, sample, () -> recordings--);
            object.recording.begin();
        }
        if (object.recording != null) {
            object.recording.beginTurn();
        }
    }

    @Override
    public void endTurn(ActiveObject object) {
        if (object.recording != null) {
            object.recording.endTurn();
        }
        if (recordings == 0 && !sample.isOpen()) {
            population.observer = null;
        }
    }
}
