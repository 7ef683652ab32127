# A new node of a large cluster took minutes to find the voters that had replaced the founders

**Found by.** A random schedule of `RentedSchedulesTest`, once other fixes had changed its timing. The release does not have it.

**How it showed.** All the founders had gone. A new node that had been told of the present voters had not joined after 200 s.

**Cause.** One of a crowd [keeps to one voter](a-crowd-of-joins-lets-nobody-join.md), and went round the founding ones. Only every eighth search asked another node, drawn from the founders and the remembered nodes alike. Each search waited seconds for a dead contact, and all eight draws missed.

**Fix.** Once every voter that it knows has been silent, each search also asks one of the first five remembered nodes, in turn. A crowd whose voters answer, or are still the founders, asks nobody more.

**Test.** That schedule: `firehose`, with the seed 106040303500004.
