package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Location;
import com.sun.jdi.StackFrame;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.LaunchingConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.VMDeathEvent;
import com.sun.jdi.request.ClassPrepareRequest;
import idem.samples.Debugged;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Debugs a program through JDI, as an IDE does. */
class RehearsalTest {
    private static final Path SOURCE = Path.of("src/test/java/idem/samples/Debugged.java");

    @Test
    @Timeout(120)
    void aDebuggerStopsAtSourceLinesSeesVariablesAndMayTakeItsTime() throws Exception {
        VirtualMachine vm = launch();
        try {
            assertThat(debug(vm))
                    .containsExactly(
                            "idem-check: start=100 ",
                            "adder: start=100 limit=4 term=4 ",
                            "adder: start=100 limit=4 term=3 ",
                            "adder: start=100 limit=4 term=2 ",
                            "adder: start=100 limit=4 term=1 ");
            assertThat(vm.process().getInputStream()).hasContent("{all=110}");
        } finally {
            vm.process().destroyForcibly();
        }
    }

    @Test
    void aMissingResultIsExplained() {
        assertThatThrownBy(() -> Rehearsal.of(Debugged.class).text("total"))
                .hasMessage("total is not among the results [sum]");
    }

    /** The only flag shortens the usual time limit, which a rehearsal must ignore. */
    private static VirtualMachine launch() throws Exception {
        LaunchingConnector connector = Bootstrap.virtualMachineManager().defaultConnector();
        var arguments = connector.defaultArguments();
        arguments.get("main").setValue(Debugged.class.getName());
        arguments
                .get("options")
                .setValue("-Didem.check.seconds=1 -cp \"" + System.getProperty("java.class.path") + "\"");
        VirtualMachine vm = connector.launch(arguments);
        ClassPrepareRequest loads = vm.eventRequestManager().createClassPrepareRequest();
        loads.addClassFilter(Debugged.class.getName());
        loads.enable();
        return vm;
    }

    /** Returns the {@code int} variables that were in view at each stop. */
    private static List<String> debug(VirtualMachine vm) throws Exception {
        List<String> stops = new ArrayList<>();
        while (true) {
            EventSet events = vm.eventQueue().remove();
            for (Event event : events) {
                switch (event) {
                    case ClassPrepareEvent loaded -> breakAtMarks(vm, loaded);
                    case BreakpointEvent stop -> {
                        Thread.sleep(stops.isEmpty() ? 1_200 : 0);
                        stops.add(stop.thread().name() + ": "
                                + integersIn(stop.thread().frame(0)));
                    }
                    case VMDeathEvent _ -> {
                        return stops;
                    }
                    default -> {}
                }
            }
            events.resume();
        }
    }

    private static void breakAtMarks(VirtualMachine vm, ClassPrepareEvent loaded) throws Exception {
        List<String> lines = Files.readAllLines(SOURCE);
        for (Location location : loaded.referenceType().allLineLocations()) {
            if (lines.get(location.lineNumber() - 1).contains("// in ")) {
                vm.eventRequestManager().createBreakpointRequest(location).enable();
            }
        }
    }

    private static String integersIn(StackFrame frame) throws Exception {
        StringBuilder seen = new StringBuilder();
        frame.visibleVariables().stream()
                .filter(variable -> variable.typeName().equals("int"))
                .sorted()
                .forEach(variable -> seen.append(variable.name() + "=" + frame.getValue(variable) + " "));
        return seen.toString();
    }
}
