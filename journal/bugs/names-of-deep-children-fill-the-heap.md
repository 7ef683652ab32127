# The names in a long chain of children filled the heap

**Found by** reading, and then staged.

**How it showed.** A chain of 1,000 live children took 3.5 MiB on a simulated node, and one of 4,000 took 36 MiB. One of 50,000 would take gigabytes, on the reference too.

**Cause.** A child's name is its parent's with one more step, as in `root/0/0/1`. Each child holds its own, and the reference to it another copy.

**Fix.** Once a child's name is longer than 512 characters, its own children's begin with the first step and its id instead, as in `root/~5f03c2a19be7d410/0` (`ObjectIds.childName`). Both executors use that.

**Test.** `LineagesTest.aChainTakesMemoryInProportionToItsLength`, which failed before.

**Cost.** Children that are more than a hundred or two levels down have other names than before, in reports and if a program prints a reference. Names are in no history, but they are in the message that creates a child.
So a run with such children that replays across an upgrade to this build may fail as not deterministic.
