package idem.examples.turns;

import idem.api.Publisher;

/** Publishes a checksum ten times in the course of some rounds. */
record Logbook(Publisher results, long rounds) {
    static final String NAMES = "round-*.txt";

    void note(long round, long checksum) {
        if (round == rounds || round % Math.ceilDiv(rounds, 10) == 0) {
            results.publish(String.format("round-%012d.txt", round), checksum + "\n");
        }
    }
}
