# With Linux AIO, one hung drive blocked every serving thread

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** All 16 serving threads slept in `io_submit`, 160 of 187 queries failed, and the drive stayed in
service.

**Cause.** The queue depth applied to each thread. Together they exceeded the device's `nr_requests`, at which
`io_submit` sleeps.

**Fix.** AIO readers share half of `nr_requests`, as sysfs reports it, which lowers their queue depth on
devices with a short queue. That did not cover several drives on one device, or a file system that hides its device.

Serving threads therefore submit with `RWF_NOWAIT`. A read that the kernel refuses with `EAGAIN` or `EOPNOTSUPP` is submitted again
by a helper thread of its drive, which may sleep. Repeating it with the flag would not do, because a file system without
support refuses it forever. The shared depth remains, since it keeps most reads off those threads. Files on tmpfs cannot hang, and are
read as before.

**Cost.** On ext4, `drive_reader_benchmark` took 3.85, 3.73 and 3.95 µs of CPU time for each AIO read before, and 3.84, 4.10 and 4.37 µs
after, in alternating runs on a busy machine. A file system without `RWF_NOWAIT` adds a thread switch to each read, which was not measured.
io_uring is unchanged.

**Tests.** `AioQueueTest.PollDoesNotWaitForAHungDevice` hangs a loop device, on which the old code slept until the test's timeout.
`ReadSchedulerTest.AioReadersTogetherDoNotFillTheQueueOfAHungDevice`.
