# A run that had lost a chunk of an open result went back to its fallback for ever

**Found by.** An independent review, by reading.

**How it showed.** In the engine's simulator, every copy of a result's first chunk was destroyed once the run had a fallback. The run wrote the rest,
failed to save the result, went back to the fallback, and did all that again. It was stopped after 13 rollbacks.

**Cause.** A shard reported lost bytes of a result as a lost checkpoint. That used to mean starting from the wiring's state. With fallbacks it
meant going back only to a checkpoint that had the same chunk's hash, and so never wrote its bytes again.

**Fix.** The shard reports `ResultLost`, and that rollback drops the fallbacks. One that is older than the chunk would have done. But finding that out
needs the age of every chunk, and this takes the loss of all of a durable blob's copies, or five minutes out of their reach.

**Test.** `AppendedResultsTest.soIsOneWhoseFallbackNamesTheLostChunk`, which fails without the fix.
