# With input in S3, a `.gz` result that nobody opened refused the run

**Found by.** A tester of the clients and connectors.

**How it showed.** An earlier run had published an empty `rejected.csv.gz`. `--input-from` was refused beside an input in S3, and not beside a folder.

**Cause.** A node runs the wiring, so the client unpacks every `.gz` in case it is handed to objects.

**Fix.** One that can't be unpacked is sent only as it is stored. The wiring meets the same error if it opens the file.

**What stays.** Sound files are still unpacked and sent whether they are read or not, which costs only time.

**Test.** `WiringUploadTest.aFileThatIsOnlyNamedAsGzipIsLeftForTheWiringToOpenOrNot`.
