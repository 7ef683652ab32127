package idem.engine.serving;

import idem.engine.channels.Inbox;
import idem.engine.insight.CoreActivity;
import idem.engine.insight.ObjectActivity;
import idem.engine.insight.ObjectSummary;
import idem.engine.insight.ObjectView;
import idem.engine.insight.SummaryBuilder;
import idem.engine.plan.LoadedProgram;
import idem.verifier.outcome.Wait;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the objects of a shard that is still running. It changes nothing, and calls no program code. */
public final class ObjectInspector {
    private static final ClassValue<String> SHORT_NAMES = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
            return LoadedProgram.shortName(type.getName());
        }
    };

    private record Stop(ObjectActivity doing, String cause) {}

    private ObjectInspector() {}

    /** Summarises the objects. Call it between slices; it takes time in proportion to them and their queues. */
    public static ObjectSummary of(Population population, Map<String, Double> coresByObject) {
        var tally = new SummaryBuilder();
        for (ActiveObject object : population.objects()) {
            Stop stop = stopOf(object, population);
            tally.add(new ObjectView(
                    object.name(),
                    typeOf(object),
                    stop.doing(),
                    stop.cause(),
                    locationOf(object),
                    coresByObject.getOrDefault(object.name(), 0.0),
                    object.served,
                    queued(object)));
        }
        return tally.objectSummary();
    }

    /** Names the object that is running. Any thread may ask, and then races with the shard: it is only a sample. */
    public static CoreActivity running(Services services) {
        ActiveObject object = services.latest();
        return object == null
                ? new CoreActivity(CoreActivity.Stage.MESSAGES, "", "")
                : new CoreActivity(CoreActivity.Stage.OBJECTS, object.name(), typeOf(object));
    }

    private static Stop stopOf(ActiveObject object, Population population) {
        if (object.failure != null) {
            return new Stop(ObjectActivity.HALTED, object.failure.exception());
        }
        if (population.isReady(object)) {
            return new Stop(ObjectActivity.READY, "");
        }
        if (object.heldBy != null) {
            return new Stop(ObjectActivity.AWAITING_CREDIT, "credit from " + object.heldBy.receiverName());
        }
        if (population.futures().borrowed().holdsBlanks(object.id)) {
            return new Stop(ObjectActivity.AWAITING_FUTURE, "a shared value, since it was restored");
        }
        Wait wait = OutcomeReporter.waitOf(object, population.program());
        if (wait == null) {
            return new Stop(ObjectActivity.IDLE, "");
        }
        return new Stop(
                object.awaitedFuture != null ? ObjectActivity.AWAITING_FUTURE : ObjectActivity.AWAITING_SENDER,
                wait.awaited());
    }

    private static String locationOf(ActiveObject object) {
        if (object.failure != null) {
            return object.failure.location();
        }
        return object.suspended == null ? "" : object.suspended.frames().location();
    }

    /** A lambda's class has no name that its author knows, and a halted object has lost its class. Their interfaces stand in. */
    private static String typeOf(ActiveObject object) {
        Object state = object.state;
        if (state != null && !state.getClass().isSynthetic()) {
            return SHORT_NAMES.get(state.getClass());
        }
        return object.protocol == null ? "(new children)" : SHORT_NAMES.get(object.protocol.type());
    }

    private static long queued(ActiveObject object) {
        long requests = requestsIn(object.fromWiring) + requestsIn(object.fromSelf);
        requests += object.merge == null ? 0 : object.merge.countSorted();
        for (Inbox inbox : object.inboxes) {
            requests += inbox.countRequests();
        }
        return requests;
    }

    private static long requestsIn(@Nullable Inbox inbox) {
        return inbox == null ? 0 : inbox.countRequests();
    }
}
