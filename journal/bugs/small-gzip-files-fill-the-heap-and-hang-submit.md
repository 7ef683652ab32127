# Many small gzip files filled the client's heap, and `submit` might then never return

**Found by** a tester of the clients.

**How it showed.** 3,000 files that unpack to 217 KiB each ran a client of 512 MiB out of heap. In two of three tries it then waited for ever.

**Cause.** Each file of up to 256 KiB stayed in the heap, and each larger one held a descriptor. The thread of the check died of a second lack of memory before its future was completed.

**Fix.** All of an input's gzip files share one spill file (`UnpackedFiles`). `Background` waits for its thread, and notes the outcome without allocating.

**Test.** `ManyGzipFilesTest`. No test provokes the second lack of memory, since it depends on what the JVM has yet to link.

**Cost.** Reads of unpacked files now take turns at one lock.
