package idem.engine.ports;

/** Too few live disks have had room for a layer, for some time. */
public final class DisksFullException extends RuntimeException {
    public DisksFullException(String message) {
        super(message);
    }
}
