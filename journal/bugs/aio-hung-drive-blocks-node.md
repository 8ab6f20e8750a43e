# With Linux AIO, one hung drive blocked every serving thread

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** All 16 serving threads slept in `io_submit`, 160 of 187 queries failed, and the drive stayed in
service.

**Cause.** The queue depth applied to each thread. Together they exceeded the device's `nr_requests`, at which
`io_submit` sleeps.

**Fix.** AIO readers share half of `nr_requests`, as sysfs reports it, which lowers their queue depth on
devices with a short queue. Several drives on one device, or a file system that hides its device, can still
fill it. `RWF_NOWAIT` was not used, because not every file system supports it.

**Test.** `ReadSchedulerTest.AioReadersTogetherDoNotFillTheQueueOfAHungDevice`.
