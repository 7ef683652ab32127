package turns;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import turns.Actors.*;

/** {@code INPUT OUTPUT rally|ring|arbiter}, in one JVM. */
public final class Main {
    public static void main(String[] args) throws IOException, InterruptedException {
        ActorSystem system = ActorSystem.create("turns");
        long start = System.nanoTime();
        Map<String, Long> sizes = new HashMap<>(Map.of("work", 1L));
        List<String> rows = Files.readAllLines(Path.of(args[0], "settings.csv"));
        for (String row : rows.subList(1, rows.size())) sizes.put(row.split(",")[0], Long.valueOf(row.split(",")[1]));
        Logbook logbook = new Logbook(Files.createDirectories(Path.of(args[1])), sizes.get("rounds"));
        long work = sizes.get("work");
        switch (args[2]) {
            case "rally" -> rally(system, logbook, work);
            case "ring" -> ring(system, logbook, work, sizes.get("stations").intValue());
            case "arbiter" -> arbiter(system, logbook, work, sizes.get("clients").intValue());
            default -> throw new IllegalArgumentException("there is no program " + args[2]);
        }
        logbook.finished.await();
        System.out.printf(Locale.ROOT, "seconds=%.2f%n", (System.nanoTime() - start) / 1e9);
        Runtime.getRuntime().halt(0);
    }

    private static void rally(ActorSystem system, Logbook logbook, long work) {
        ActorRef callee = system.actorOf(Props.create(Wall.class, () -> new Wall(work)));
        callee.tell(1L, system.actorOf(Props.create(Player.class, () -> new Player(logbook))));
    }

    private static void ring(ActorSystem system, Logbook logbook, long work, int stations) {
        ActorRef[] ring = new ActorRef[stations];
        for (int i = 0; i < stations; i++) {
            int next = (i + 1) % stations;
            ring[i] = system.actorOf(Props.create(Runner.class, () -> new Runner(ring, next, work, logbook)));
        }
        ring[0].tell(new Token(1, 0), ActorRef.noSender());
    }

    private static void arbiter(ActorSystem system, Logbook logbook, long work, int clients) {
        ActorRef lock = system.actorOf(Props.create(Rota.class, () -> new Rota(clients, logbook)));
        for (int i = 0; i < clients; i++) {
            int number = i;
            lock.tell(new Acquire(number), system.actorOf(Props.create(Borrower.class, () -> new Borrower(number, work))));
        }
    }
}
