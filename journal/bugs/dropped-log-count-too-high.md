# The count of dropped log messages can exceed those that are missing

**Found by.** A review of [the journal](../program-logs.md), where it was once too high by 41,977.

**No bug,** by reasoning. The figure is what the nodes dropped of their own messages, and another node may still have a copy. The warning says "dropped up to", the manual calls it an upper bound,
and the gaps that are marked among an object's lines are exact.

An exact total would need the number of every author's last message, also of those that have lost all their messages. Each task is an author, so that table would grow without the bound that the dropping is there to keep.
