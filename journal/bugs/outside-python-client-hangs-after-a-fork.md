# A Python client that is made after a fork hangs or crashes, if the parent has ever used one

**Status: open.**

**Found by.** An independent check of a5bef346 for faults that other projects' clients have had.

**How it showed.** A parent read an account, and then four forked workers each made a client. With grpcio 1.80 they hung in six runs of six. With 1.51 that also takes a silent replica, and workers then hang, time out or die of a segmentation fault.

**Cause.** Probably a child inherits gRPC's poller and timers without their threads. That is unproven. `Client.write` waits with no limit of its own, and the client detects only a client that was itself made before the fork.

**Possible fix.** None has been tried. Note the process id at the first channel, and raise a clear error in any other process. `GRPC_ENABLE_FORK_SUPPORT=1` did not help.

**Test.** `TestAPythonClientThatIsMadeAfterAForkEnds`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`. It forks up to twelve times, since only some forks fail.
