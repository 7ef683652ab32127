# The Python client submitted the input of a working folder that had been renamed away

**Found by** a tester of the clients and connectors.

**How it showed.** A script kept one client, renamed `tonight`, made a new `tonight/in`, entered it and submitted `input="in"`. The run had the earlier night's input.

**Cause.** The client kept its `idem serve` while the working folder had the same name. That process was still in the renamed one.

**Fix.** A process is kept only while the folder's name, device and inode, and the whole environment, are what it inherited (`_process.surroundings`). That covers every relative path, also those in variables, and a changed `AWS_ENDPOINT_URL` or key.

The Java client had the like fault. It passed a relative input, cluster and `out` as they were, so under `-Duser.dir` the subprocess found other files than the caller. It now makes each absolute at the time of the call (`Places`), by the folder in which the caller itself would open it.

**Tests.** Python's `test_relative_paths_follow_the_caller_into_a_new_folder_with_the_old_name` and `test_a_call_has_the_callers_present_environment`, and `JavaClientTest.relativePathsMeanWhatTheyDoToTheCaller`.

**Cost.** A Python call after a change to `os.environ` waits for a new JVM.
