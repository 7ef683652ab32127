package idem.oasis.reports;

import idem.api.Publisher;
import java.util.List;

/** Turns the losses of one summary set into results. */
public interface Report {
    /** Takes the losses by ascending event and summary. */
    void publish(List<EventLoss> losses, Publisher results);
}
