package idem.audit.clients;

import idem.api.Program;
import idem.audit.programs.Caravans;
import idem.audit.programs.Carousel;
import idem.audit.programs.Clearing;
import idem.audit.programs.Convoys;
import idem.audit.programs.Fisheries;
import idem.audit.programs.Granaries;
import idem.audit.programs.Harvest;
import idem.audit.programs.Locks;
import idem.audit.programs.Monsoon;
import idem.audit.programs.Orchards;
import idem.audit.programs.Sluices;
import idem.audit.programs.Vaults;
import java.util.List;
import java.util.random.RandomGenerator;

/** The programs that customers choose among. A change to a list would change what its recorded seeds stand for. */
public enum Repertoire {
    USUAL,
    LIGHT,
    SUDDEN,
    SPREAD,
    FLOODED,
    TASKS,
    HEAVY,
    WIDE;

    Class<? extends Program> draw(RandomGenerator random) {
        List<Class<? extends Program>> programs = switch (this) {
            case USUAL -> List.of(Clearing.class, Carousel.class, Locks.class, Harvest.class, Vaults.class);
            case LIGHT -> List.of(Carousel.class, Granaries.class, Granaries.class);
            case SUDDEN -> List.of(Sluices.class);
            case SPREAD -> List.of(Caravans.class);
            case FLOODED -> List.of(Monsoon.class);
            case TASKS -> List.of(Fisheries.class);
            case HEAVY -> List.of(Orchards.class);
            case WIDE -> List.of(Convoys.class);
        };
        return programs.get(random.nextInt(programs.size()));
    }
}
