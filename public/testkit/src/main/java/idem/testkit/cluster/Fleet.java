package idem.testkit.cluster;

/** The roles of a simulated cluster's first machines: so many servers, and then workers, dealt over the zones in turn. */
record Fleet(int servers, int zones) {
    static final Fleet ALL_SERVERS = new Fleet(Integer.MAX_VALUE, 0);

    String zoneOf(int machine) {
        return zones == 0 ? "" : "zone-" + machine % zones;
    }
}
