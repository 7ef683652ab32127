package idem.examples.oasis;

/** A place on the map under one peril: an Oasis "areaperil". */
public interface Cell {
    void strike(int batch);
}
