#pragma once

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "util/file_descriptor.h"

namespace flashvec {

// A block device that is detached when its last descriptor is closed.
struct LoopDevice {
  // Returns nullopt if this process cannot create one.
  static std::optional<LoopDevice> AttachFile(const std::filesystem::path& backing_path) {
    const FileDescriptor backing_file(::open(backing_path.c_str(), O_RDWR | O_CLOEXEC));
    const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
    const std::string path =
        "/dev/loop" + std::to_string(::ioctl(control.get(), LOOP_CTL_GET_FREE));
    FileDescriptor device(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    const loop_config config{.fd = static_cast<uint32_t>(backing_file.get()),
                             .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
    if (::ioctl(device.get(), LOOP_CONFIGURE, &config) != 0) return std::nullopt;
    return LoopDevice{path, std::move(device)};
  }

  std::filesystem::path path;
  FileDescriptor descriptor;
};

}  // namespace flashvec
