package idem.examples.hello;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

public final class Hello implements Program {
    public interface Greeter {
        Future<String> greet(String name);
    }

    public interface Printer {
        void print(Future<String> greeting);
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("hello.txt");
        Greeter greeter = wiring.create("greeter", Greeter.class, name -> Future.of("Hello, " + name + "!\n"));
        Printer printer = wiring.create("printer", Printer.class, text -> results.publish("hello.txt", text.get()));
        printer.print(greeter.greet("world"));
    }
}
