# A rewrite skipped the program's own override of a JDK method

**Found by.** An independent review.

**How it showed.** A subclass of `Random` that truncates `nextGaussian(mean, deviation)` gave negative losses.

**Cause.** The call became a static one, which computed for itself whatever the class of the receiver.

**Fix.** `Draws` leaves the choice to a receiver of the program's. Its class has its own override, or is given one with the
portable formula, which `super` calls reach too. For such a class the formulas call only `nextLong`, as the JDK's do, so an
override that is built on another does not recurse. The one other method that was rewritten and can be overridden was
`parallelStream`, which became `stream`. Now the call stays, and its result is made sequential.

**Test.** `Overrides` in the corpus, and `SubstitutesTest`, which asks the same of any later row of `substitutes.txt`. All
failed before.

**Cost.** A program's subclass of `Random` draws other numbers than before from these two methods.
