#include "storage/objects/durable_file_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string_view>
#include <system_error>
#include <utility>

#include <absl/strings/str_cat.h>

#include "util/file_descriptor.h"
#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

absl::Status MakeErrnoStatus(std::string_view operation, const fs::path& path) {
  const std::error_code error(errno, std::generic_category());
  return absl::UnavailableError(
      absl::StrCat("cannot ", operation, " ", path.string(), ": ", error.message()));
}

absl::Status SyncDirectory(const fs::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file.get() < 0) return MakeErrnoStatus("open", directory);
  return fsync(file.get()) == 0 ? absl::OkStatus() : MakeErrnoStatus("sync", directory);
}

class DurableFileWriter final : public ObjectWriter {
 public:
  DurableFileWriter(fs::path root, fs::path path, fs::path temporary_path, FileDescriptor file)
      : root_(std::move(root)),
        path_(std::move(path)),
        temporary_path_(std::move(temporary_path)),
        file_(std::move(file)) {}

  ~DurableFileWriter() override { unlink(temporary_path_.c_str()); }

  absl::Status Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written = write(file_.get(), bytes.data(), bytes.size());
      if (written < 0 && errno != EINTR) return MakeErrnoStatus("write", path_);
      if (written > 0) bytes.remove_prefix(written);
    }
    return absl::OkStatus();
  }

  absl::Status Commit() override {
    if (fsync(file_.get()) != 0) return MakeErrnoStatus("sync", path_);
    if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
      return MakeErrnoStatus("rename a temporary file to", path_);
    }
    // Another process may have created an ancestor and not have synced it yet.
    for (fs::path entry = path_; entry != root_; entry = entry.parent_path()) {
      RETURN_IF_ERROR(SyncDirectory(entry.parent_path()));
    }
    return absl::OkStatus();
  }

 private:
  const fs::path root_;
  const fs::path path_;
  const fs::path temporary_path_;
  const FileDescriptor file_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ObjectWriter>> CreateDurableFile(const fs::path& root,
                                                                const fs::path& path) {
  fs::path temporary_path = path;
  temporary_path += absl::StrCat(".", absl::Hex(GenerateRandomId()), ".tmp");
  std::error_code ignored;  // `open` reports the failure.
  fs::create_directories(path.parent_path(), ignored);
  FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (file.get() < 0) return MakeErrnoStatus("create", path);
  return std::make_unique<DurableFileWriter>(root, path, std::move(temporary_path),
                                             std::move(file));
}

}  // namespace flashvec
