// Distinguishes the restart of a node from a second process with its id.
#pragma once

#include <filesystem>

#include "flashvec/internal/catalog.pb.h"
#include "util/file_descriptor.h"

namespace flashvec {

// The lock ends with the descriptor, which is negative if `directory` cannot be locked.
FileDescriptor LockDirectory(const std::filesystem::path& directory);

// `state_directory` is a result of LockDirectory, which must stay open while the node runs.
pb::ProcessLocation GetProcessLocation(const FileDescriptor& state_directory);

// False for a state directory and a copy of its files.
bool HaveSameDirectory(const pb::ProcessLocation& left, const pb::ProcessLocation& right);

// Whether both processes ran under the same running kernel. A machine and its clone never do.
bool HaveSameBoot(const pb::ProcessLocation& left, const pb::ProcessLocation& right);

// Whether the process of `node` ran in the PID namespace of the caller's `location`, and has
// exited.
bool HasProcessExited(const pb::NodeRecord& node, const pb::ProcessLocation& location);

// Whether the calling process, which is at `location`, has evidence that the earlier process of
// `predecessor` has stopped. A block-level clone can have the same evidence as a rebooted machine.
bool HasProcessStopped(const pb::NodeRecord& predecessor, const pb::ProcessLocation& location);

}  // namespace flashvec
