package idem.verifier.classes;

import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The refusals so far, each once, and for each method the call by which it was first reached. */
public final class Findings {
    private final Map<String, Refusal> refusals = new LinkedHashMap<>();
    private final List<Refusal> warnings = new ArrayList<>();
    private final Map<Method, Site> firstCallers = new HashMap<>();

    private final Set<Method> offenders = new HashSet<>();

    public void reached(Method method, Site caller) {
        firstCallers.put(method, caller);
    }

    /** Refuses an instruction, showing how the program gets to it. */
    public void refuse(RefusalCode code, Site site, String problem, String advice) {
        offenders.add(site.method());
        add(explain(code, site, problem, advice));
    }

    /** Notes an instruction that would have been refused, and fails instead. */
    public void warn(RefusalCode code, Site site, String problem, String advice) {
        warnings.add(explain(code, site, problem, advice));
    }

    public void add(Refusal refusal) {
        refusals.putIfAbsent(refusal.location() + " " + refusal.problem(), refusal);
    }

    /** {@return the methods that hold a refused instruction} */
    public Set<Method> offenders() {
        return offenders;
    }

    public List<Refusal> refusals() {
        return List.copyOf(refusals.values());
    }

    public List<Refusal> warnings() {
        return List.copyOf(warnings);
    }

    private Refusal explain(RefusalCode code, Site site, String problem, String advice) {
        List<String> chain = new ArrayList<>();
        for (Site step = site; step != null; step = firstCallers.get(step.method())) {
            chain.addFirst(step.toString());
        }
        return new Refusal(code, site.location(), problem, chain, advice);
    }
}
