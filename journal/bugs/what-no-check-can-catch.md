# Four limits of checking, and why they stay

**Found by** reviews of the manual, which states each, and by a tester who flipped one bit on a node. The arguments here are reasoning, and nothing was changed or measured for them.

## One wrong bit is saved

An agent flipped one bit of one `double`, once, and 21 of 22 results were saved wrong, with exit code 0.

Take any step that is computed only once, and let it give a wrong value. All that follows is just what a sound run of a slightly different program would do, so no hash, copy or comparison of what follows can tell.
For arbitrary code, Idem has no way to learn the right value but to compute the step again. So catching every such fault means computing everything twice before saving, on other hardware.
That is `--confirm`, which can't be the default, since it needs machines of its own.

## Spot checks miss an erring node

By the same argument, a check that repeats a share `p` of the work catches a fault that strikes `n` times with a probability of about `1 - (1 - p)^n` at best. That is below one for every share short of the whole, which is a twin.
The gaps for the wiring, large states, long requests and short runs are [choices of cost](../the-reach-of-spot-checks.md), and are not impossible to narrow. Narrowing them would raise that probability, and guarantee nothing.

## A twin shares faults

Comparing two executions shows only where they differ, so a fault in a part that both have is invisible. A twin has the engine so that it can spread and recover as its run does.
`idem verify` shares no engine, no kernel and no optimizing compiler with the run, and can be given another kind of processor. The rewrites and the JDK define what the right answer is, so every judge has them. They are tested against plain Java instead, by the corpus and the fuzzers.

## The check rests on judgements

Whether arbitrary code is deterministic is undecidable, so a sound analysis must refuse some of the JDK that is, or be told which parts to trust. `verdicts.txt` is that list.
An agent or a patched JDK controls the JVM in which any test for it would run, and so could pass that test. Likewise, whoever can forge a history can compute any hash of it that has no secret key, however strong.
These would be bugs only if Idem claimed to withstand an attacker on its nodes, which it does not.

**Open** as `one-wrong-bit-is-saved` and `twin-shares-faults`. `SpotCheckTest.oneWrongBitIsNotSaved` and both cases of `MissedFaultsTest` are expected to fail.
