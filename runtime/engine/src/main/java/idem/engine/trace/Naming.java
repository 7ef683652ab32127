package idem.engine.trace;

/** The numbers that stand for a program's classes and objects, which are the same on every node. */
public interface Naming {
    boolean isWired(long id);

    String nameOf(long wiredId);

    /** Returns a negative number for a class that is not the program's. */
    int numberOf(Class<?> type);

    String classNumbered(int number);
}
