package idem.api.data;

/** Takes a task's elements one at a time. */
interface Sink {
    void accept(Object element);
}
