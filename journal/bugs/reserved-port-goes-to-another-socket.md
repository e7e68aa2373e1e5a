# A reserved loopback port went to another socket

**Status: fixed.**

**Found by** `.ci/run`, in which a front of the model test never started.

**How it showed.** The front exited with "address already in use", because another test's replica had its port.

**Cause.** `loopback.Reserve` protects a port by closing the listener's end of a connection first. A process that is being started
holds a copy of each socket, so the other end could close first. The port of a killed server had no protection at all.

**Fix.** `Reserve` shuts its end down before it closes it. A test's cluster reserves the ports of each process that it kills.

**Test.** `TestAPortStaysReservedWhileOtherProcessesStart` depends on a race. Without the fix it failed one run of three. No test covers the killed server.

**A second cause.** `TIME_WAIT` lasts a minute. The script `drill` took longer on a busy machine, and another test's replica got the port of one that the script had killed.
A script now holds a connection on each of its ports until it ends. The test of the package shows that a held port is not assigned, but no test waits for the minute.
