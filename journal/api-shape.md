# The API's shape

**Problem.** A modeller should write ordinary Java, and yet the check must see the exact graph of who can call whom, and
an executor must be able to copy everything that travels. The test of the API was to write all the examples in it
before any executor existed. None of them needed a change to it, apart from a reader for CSV files. The choices below
are reasoning, not measurement, except where a figure is given.

| choice | instead of | why |
| --- | --- | --- |
| A class behind an interface whose methods return `void` or `Future` | message classes and a `receive` method | The compiler checks every call, and `hello` is 24 lines with no annotation processor. |
| References are handed out only by the wiring | references as values | The graph is known before anything runs. The price is `declare` and `define` for cycles, which `stencil` and `catloss` both use. |
| `Future` has `get` and nothing else | `CompletableFuture` | `isDone`, timeouts and callbacks all let a program see timing. |
| The policy is a marker: `Merged` on the interface, `Selective` on the class | a parameter of `create` | A merge is a contract with the senders, who must give keys and marks, so it belongs to the type that they see. Selection is private. |
| The merge key is the first parameter | a key function | Sender and receiver read it without running program code. `claim` needs the event anyway, so it costs no word. |
| `Sender` is apart from the reference | naming a sender by its reference | The group of `catloss` must name every book. If it held their references it would count as a sender of each, and each book's merge would wait for it. |

**What the examples showed.**

- `Idem.serve` made the group simpler than a state machine in `nextSender`: `index(p)` serves each book once and then
  answers. `nextSender` always names the catalogue.
- Marks are the one thing that is easy to get wrong. A sender whose last key is `k` may still send `k`, so it holds up
  equal keys from later senders. `stencil`'s cells must mark `step + 1` after each report, and `fanout`'s holders must
  close. Forgetting gives a deadlock report that names the quiet sender, never a wrong answer.
- Ties by wiring order gave `catloss` its period ends for free: the catalogue is first, so its `endPeriod(k)` goes
  before any claim on event `k`, and the key stays one `int`. Period ends add 0.8% to the requests of `medium`
  (212,058,835 against 210,442,473).

**Reading input.** The events file is on the main job's timed path, before anything can run in parallel. For the 43 MB
file of `night`, in a fresh JVM on a busy 32-core machine, three runs each:

| reader | seconds |
| --- | --- |
| `String.lines`, `split` and `Double.parseDouble`, with no validation | 1.22 to 1.32 |
| `Csv`, with every rule checked | 0.35 to 0.37 |

`Csv` parses bytes in place, and divides by an exact power of ten when a decimal has at most 15 digits. Anything else
goes to the JDK, and a test compares the bits on 50,000 random decimals.
