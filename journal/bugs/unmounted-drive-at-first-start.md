# An unmounted drive got its file on the parent file system

**Found by** reading, as a limit of the [record of mount points](../drive-identity-and-dependencies.md).

**Cause.** A node knew a drive's mount point only from its own earlier starts. It had none at its first start, or after
its state directory was emptied.

**Fix.** It also expects the mount points of `/etc/fstab` and of the mount units in `/etc/systemd/system`, and any sibling
of another drive's mount point. Below one that is not mounted, it creates no file, and the drive stays out of service with that error.
Creating the file by hand overrides that.

Refusing every file on the root file system was rejected, because a machine with one disk is a valid node.

**Remaining.** If no drive is mounted and the system declares none, nothing distinguishes the machine from one with a single disk.

**Test.** `MountRecordTest`.
