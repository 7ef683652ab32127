# Clients over a process that stays

## The problem
People drive their models from Python and from schedulers, and had only the command line. A client can't do the work itself: checking a program changes
its JVM's flags, locale and time zone, and the cluster's transport demands the identical build and JDK. The aim was 0.2 s to submit `hello`.

## Options
| option | result |
| --- | --- |
| A fresh `idem` for each call | 0.93 to 1.17 s for `submit hello --detach` on an idle machine, with the cache from `cluster train`. A sweep pays that twice for each variant. |
| One process that stays, and runs the ordinary commands one at a time (chosen) | 0.06 to 0.10 s on the same machine, and 0.15 s on one whose load average was 210. |
| One process that runs several commands at once | Not built. One wiring could fill the heap for all, a wiring's `System.out` has no owner, and giving up on a call would need every command to heed an interrupt. With one command to a process, giving up is closing its input. The price is a JVM for each thread that is in a call. |
| A daemon behind a socket | Not built. It needs authentication, and somebody to stop it. A pipe has neither problem. |
| Keeping the connection to the cluster between commands | Not built. A whole `runs`, with its new connection, took 0.04 s on the loaded machine, and a new one sees a folder that a recovery has changed. |

The figures on the idle machine are from `bench/clients`, three times, and are in [the page](../docs/clients.md#speed). One fresh `idem submit hello` still misses its own aim of 0.5 s. From the
sources, the launcher's checksum takes 0.03 s of it. The rest was not profiled. On the loaded machine the trained cache cut the CPU time from 3.5 to 2.5 s.

## Decisions
- **The requests are command lines.** A protocol of typed requests would have been a second front end to keep in step. The clients only spell options and read JSON.
  Two facts were missing from that JSON, and were added for scripts too: the `phase` that tells a failed run from a failed command, and `runs --run`.
- **A process ends after any failed command.** A failure can leave a wiring running on its thread, or a class that a full heap kept from being initialized.
  Telling the harmless failures apart would save a JVM's start for each. A timeout keeps the process, since polling has many.
- **It halts when its input ends,** also in the middle of a command. That is how it learns of a killed parent. Results are written whole or not at all, so it needs no clean-up.
  A forked Python child would hold the pipe open, so it closes its copy.
- **Python starts a new process when its working folder has changed,** or `model.jar` would silently mean the old folder's. Making the path absolute was no cure, since only the command knows whether a word names an example.
- **The sweep is only in Python.** It is two loops, and the folders' names.

## What was seen
- Over 990 commands in one process (330 runs of `hello`, each fetched), threads stayed at 54 to 59 and open files at 69. Resident memory went from 187 MB to 253 MB after 55 runs and 298 MB after 330,
  and fell to 233 MB when idle. It was still creeping, which the limit of 1,000 commands bounds. The cause was not sought; the list of runs and the compiled code both grow. All runs had one receipt.
- A sweep of 20 variants of `tally` on three nodes, with one killed after 6 s and started 8 s later, gave the same bytes and receipts as one without faults.
