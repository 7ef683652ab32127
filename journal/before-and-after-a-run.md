# Before the first result, and after the last

## On separate machines
**Question.** A client sends five copies of the input over its one link. By arithmetic that is 7.5 s of the 13 in which `million` is accepted, and 0.7 s of `night`'s 2 to 4.
Loopback can't show that. Does the acceptance wait for the input or for the wiring, and is it sooner if the disks pass the copies on?
