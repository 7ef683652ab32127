package idem.api.data;

import idem.api.Sender;
import idem.api.Wiring;
import idem.api.spi.Repeats;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Wires the objects that compute one dataset: a driver, the workers of each stage, and a collector. */
final class Action {
    final Collector collector;

    private final Wiring wiring;
    private final String name;
    private final int mostWorkers;
    private final Sender driver;
    private final List<Job.Work> works = new ArrayList<>();
    private final Errands errands;

    /** The blocks of the lists whose elements it passes on without reducing them. */
    private final List<List<Source>> passedOn = new ArrayList<>();

    /** The collector is then to be asked for the outcome. It writes to {@code table}, if there is one. */
    Action(Pipeline pipeline, String kind, Stage.Input last, @Nullable RowWriter table) {
        wiring = pipeline.wiring;
        name = Pipeline.uniqueName(kind);
        mostWorkers = pipeline.workers;
        errands = pipeline.errands;
        Driver reference = wiring.declare(name + "-driver", Driver.class);
        driver = wiring.sender(reference);
        collector = wiring.declare(name, Collector.class);
        PassDriver.Stage stage = wire(last, List.of(collector));
        wiring.define(collector, new RowCollector(feedOf(stage), table));
        wiring.define(reference, new PassDriver(stage, pipeline.memoryBytes));
        List<int[]> repeats = new ArrayList<>();
        for (Job.Work work : works) {
            repeats.add(Repeats.in(work));
        }
        reference.start(works, repeats);
    }

    private PassDriver.Stage wire(Stage.Input input, List<Inlet> receivers) {
        Stage stage = input.stage();
        Shape shape = stage.shape(mostWorkers);
        int number = works.size();
        works.add(new Job.Work(stage.head(), stage.steps(), input.tail()));
        String prefix = name + "-" + stage.head().name().toLowerCase(Locale.ROOT) + number + "-";
        List<Worker> workers = new ArrayList<>();
        for (int index = 0; index < shape.workers(); index++) {
            workers.add(wiring.declare(prefix + index, Worker.class));
        }
        List<PassDriver.Stage> inputs = new ArrayList<>();
        List<Feed> feeds = new ArrayList<>();
        for (Stage.Input before : stage.inputs()) {
            inputs.add(wire(before, new ArrayList<>(workers)));
            feeds.add(feedOf(inputs.getLast()));
        }
        List<Source> blocks = Source.Listed.marked(stage.sources(), List.of());
        for (int index = 0; index < workers.size(); index++) {
            List<Source> sources = new ArrayList<>();
            for (int block = index; block < blocks.size(); block += workers.size()) {
                sources.add(blocks.get(block));
            }
            wiring.define(workers.get(index), new StageWorker(shape, index, driver, sources, feeds, receivers));
        }
        errands.noteFunctions(works.get(number));
        if (!blocks.isEmpty() && blocks.getFirst() instanceof Source.Listed) {
            errands.noteElements(
                    stage.sources(), workers, input.tail().reducer() == null && passesOnAgain(stage.sources()));
        }
        return new PassDriver.Stage(number, shape, workers, inputs);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean passesOnAgain(List<Source> blocks) {
        for (List<Source> earlier : passedOn) {
            if (earlier == blocks) {
                return true;
            }
        }
        passedOn.add(blocks);
        return false;
    }

    private Feed feedOf(PassDriver.Stage stage) {
        List<Sender> senders = new ArrayList<>();
        for (Worker worker : stage.workers) {
            senders.add(wiring.sender(worker));
        }
        return new Feed(senders, stage.shape.blocks());
    }
}
