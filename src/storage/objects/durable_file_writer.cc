#include "storage/objects/durable_file_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <set>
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

constexpr std::string_view kTemporarySuffix = ".tmp";
// An NFS client gives such a name to a file that is unlinked while it is open.
constexpr std::string_view kUnlinkedFilePrefix = ".nfs";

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
  DurableFileWriter(fs::path root, fs::path path, fs::path temporary_path, FileDescriptor file,
                    bool may_replace)
      : root_(std::move(root)),
        path_(std::move(path)),
        temporary_path_(std::move(temporary_path)),
        file_(std::move(file)),
        may_replace_(may_replace) {}

  ~DurableFileWriter() override {
    close(file_.Release());
    unlink(temporary_path_.c_str());
  }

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
    if (!may_replace_) {
      // NFS has no RENAME_NOREPLACE.
      if (link(temporary_path_.c_str(), path_.c_str()) != 0) {
        if (errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS) {
          return absl::FailedPreconditionError(
              absl::StrCat(MakeErrnoStatus("link a temporary file to", path_).message(),
                           "; the file system must support hard links"));
        }
        return errno == EEXIST ? absl::AlreadyExistsError(path_.string() + " exists")
                               : MakeErrnoStatus("link a temporary file to", path_);
      }
    } else if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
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
  FileDescriptor file_;
  const bool may_replace_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ObjectWriter>> CreateDurableFile(const fs::path& root,
                                                                const fs::path& path,
                                                                bool may_replace) {
  fs::path temporary_path = path;
  temporary_path += absl::StrCat(".", absl::Hex(GenerateRandomId()), kTemporarySuffix);
  std::error_code ignored;  // `open` reports the failure.
  fs::create_directories(path.parent_path(), ignored);
  FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (file.get() < 0) return MakeErrnoStatus("create", path);
  return std::make_unique<DurableFileWriter>(root, path, std::move(temporary_path), std::move(file),
                                             may_replace);
}

absl::Status WriteDurableFile(const std::filesystem::path& path, std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto writer, CreateDurableFile(path.parent_path(), path));
  RETURN_IF_ERROR(writer->Append(bytes));
  return writer->Commit();
}

absl::StatusOr<std::vector<ObjectInfo>> ListDurableFiles(const fs::path& root,
                                                         const std::string& prefix,
                                                         std::string_view after_key,
                                                         size_t max_count) {
  std::set<std::string> keys;
  std::error_code error;
  for (fs::directory_iterator entry(root / prefix, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    if (name.ends_with(kTemporarySuffix) || name.starts_with(kUnlinkedFilePrefix)) continue;
    std::string key = absl::StrCat(prefix, "/", name);
    if (key > after_key || after_key.starts_with(key + "/")) keys.insert(std::move(key));
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return absl::UnavailableError(
        absl::StrCat("cannot list ", (root / prefix).string(), ": ", error.message()));
  }
  std::vector<ObjectInfo> objects;
  for (const std::string& key : keys) {
    struct stat status{};
    if (stat((root / key).c_str(), &status) != 0) {
      if (errno == ENOENT) continue;
      return MakeErrnoStatus("stat", root / key);
    }
    if (S_ISDIR(status.st_mode)) {
      ASSIGN_OR_RETURN(const auto files,
                       ListDurableFiles(root, key, after_key, max_count - objects.size()));
      objects.insert(objects.end(), files.begin(), files.end());
    } else {
      objects.push_back({key, static_cast<uint64_t>(status.st_size)});
    }
    if (objects.size() >= max_count) break;
  }
  if (!objects.empty()) RETURN_IF_ERROR(SyncDirectory(root / prefix));
  return objects;
}

}  // namespace flashvec
