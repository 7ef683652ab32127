# Knowing unchanged input

**Problem.** Summing one column of 1.6 GiB of Parquet that the cluster already had took seven times as long as DuckDB. The client took the SHA-256 of every file twice: whole for the manifest, on one core,
and by chunk to ask the disks. That is 1.7 core-seconds for each GiB, and more cores can't shorten half of it. Any cure must never give yesterday's answer for today's file.

## Options
Costs are of the hash alone, on 32 KiB in the processor's cache, on an AMD EPYC with the SHA extensions.

| option | ms for each GiB | verdict |
| --- | --- | --- |
| SHA-256, as before | 640, twice | |
| Remember hashes under the file's size and times. | 0 | [Rejected earlier](objects-read-input.md#not-built). A memory map or a network disk defeats it. |
| Remember them under the CRC-32C that `DiskFile` takes anyway. | 22 | It misses one change in 2<sup>32</sup>, and every change to a record that ends in its own CRC-32C. |
| Under the JDK's AES-GMAC, with a random key. | 1,823, 770, 680, 278 in four rounds of 0.5 GiB | This was the first guess, since it needs no code of ours. It is slower than SHA-256 for the first gigabytes, which is a client's whole life. |
| Under XXH3. | not measured | It needs another library, and has no proven bound. |
| **Under NH, with a random key, and a SHA-256 of its sums.** | 97 | Chosen. It is ten lines, and its bound holds for any two contents. |
| Put a tree of hashes in the manifest. | 640, on all cores | `sha256sum` could no longer check a manifest. |

NH adds 128 products of two words for each block, modulo 2<sup>128</sup>, and the sums of two different blocks have any given difference with a chance of at most 2<sup>-64</sup>. `Fingerprinter` adds the low and high halves
apart. The lost carries can differ by -127 to 127, so its bound is 2<sup>-56</sup>.

`HashCache` maps fingerprints to hashes, and has no names in it, so a file that was copied or renamed is known too. A chunk that must be sent is always hashed from the bytes that are sent.
`verify` does not use the cache, so it would catch a wrong entry.

## What it gains
[The whole commands' times](earlier-figures.md#tables-and-large-files) are in the docs. These are of the two builds in turn, each with three warm nodes, all on three cores of a busy machine. All sums were DuckDB's, and all manifests had the same hashes.

| input | seconds before | after | the client's core-seconds before | after |
| --- | --- | --- | --- | --- |
| 1.6 GiB of Parquet, again | 5.22, 4.51, 4.51 | 3.04, 3.60, 3.03 | 7.5, 6.7, 7.2 | 3.6, 4.2, 3.7 |
| 1.5 GiB of CSV, again | 6.41, 5.98, 5.26 | 5.15, 4.93, 4.33 | 8.4, 8.1, 7.8 | 5.4, 5.5, 5.0 |
| the Parquet, for the first time, on cold nodes | 27.6 | 17.3 | 11.5 | 12.2 |
| the CSV, for the first time | 15.2 | 13.9 | 11.7 | 11.7 |

The 27.6 s overlapped the warm-up of all six nodes, so that row shows no gain. A new file is read once more than before, which will cost more if it does not fit in the page cache. That was not measured.

## What is left
DuckDB takes 1.4 core-seconds for that Parquet. By a profile, the fingerprints take 0.55, and the objects 2.1, half of it in Snappy. The client's other 3 core-seconds go on its start, the check and the JIT, whatever the input.
So twice DuckDB's time is out of reach for a fresh command at this size.

For CSV the wiring also finds every row's end, on one thread, so the gap to DuckDB will grow with the cores. Closing it needs splits that don't know their `firstRow()`, which is another API.
