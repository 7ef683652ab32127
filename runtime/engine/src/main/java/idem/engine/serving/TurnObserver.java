package idem.engine.serving;

/** Is shown a shard's objects before and after their turns. Most shards have none, most of the time. */
interface TurnObserver {
    void beginTurn(ActiveObject object);

    /** It may come without a beginning, for a turn in which the object could not run. */
    void endTurn(ActiveObject object);
}
