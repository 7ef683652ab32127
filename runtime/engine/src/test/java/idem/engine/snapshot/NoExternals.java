package idem.engine.snapshot;

/** For graphs that hold nothing of the engine's. */
public enum NoExternals implements Externals {
    NONE;

    @Override
    public boolean isExternal(Class<?> type) {
        return false;
    }

    @Override
    public void write(Object external, ImageWriter out) {
        throw new AssertionError(external);
    }

    @Override
    public Object read(ImageReader in) {
        throw new AssertionError();
    }
}
