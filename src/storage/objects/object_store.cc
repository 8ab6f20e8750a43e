#include "storage/objects/object_store.h"

#include <algorithm>
#include <filesystem>
#include <system_error>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/buffer.h>
#include <arrow/filesystem/filesystem.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/io/interfaces.h>
#include <arrow/result.h>

#include "storage/objects/durable_file_writer.h"
#include "storage/objects/s3_client.h"
#include "storage/objects/s3_filesystem.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr std::string_view kClusterIdKey = "cluster-id";
// 16 hexadecimal digits, and any white space that an editor has added.
constexpr int64_t kMaxClusterIdBytes = 64;

absl::Status ValidateKey(std::string_view key) {
  for (const std::string_view component : absl::StrSplit(key, '/')) {
    if (component.empty() || component == "." || component == ".." ||
        absl::StrContains(component, '\0')) {
      return absl::InvalidArgumentError(
          absl::StrCat("object key '", key, "' has the invalid component '", component, "'"));
    }
  }
  return absl::OkStatus();
}

absl::Status ToUnavailable(const arrow::Status& status) {
  return status.ok() ? absl::OkStatus() : absl::UnavailableError(status.message());
}

// The operations that Arrow provides alike for a directory and a bucket.
class ArrowStore : public ObjectStore {
 public:
  ArrowStore(std::shared_ptr<arrow::fs::FileSystem> filesystem, std::string root,
             absl::StatusOr<std::shared_ptr<arrow::fs::FileSystem>> s3_filesystem)
      : filesystem_(std::move(filesystem)),
        root_(std::move(root)),
        s3_filesystem_(std::move(s3_filesystem)) {}

  absl::StatusOr<std::string> ReadRange(std::string_view key, uint64_t offset,
                                        uint64_t size) override {
    ASSIGN_OR_RETURN(const std::string path, GetPath(key));
    // A stated size saves the HEAD request with which Arrow would open an S3 object.
    arrow::fs::FileInfo info(path, arrow::fs::FileType::File);
    info.set_size(static_cast<int64_t>(offset + size));
    std::string bytes(size, '\0');
    const auto file = filesystem_->OpenInputFile(info);
    const arrow::Result<int64_t> read_size =
        file.ok() ? (*file)->ReadAt(static_cast<int64_t>(offset), static_cast<int64_t>(size),
                                    bytes.data())
                  : file.status();
    if (read_size.ok() && std::cmp_equal(*read_size, size)) return bytes;

    ASSIGN_OR_RETURN(const uint64_t object_size, GetSize(key));
    if (object_size < offset + size) {
      return absl::DataLossError(absl::StrCat("object ", key, " has ", object_size,
                                              " bytes, expected at least ", offset + size));
    }
    return absl::UnavailableError(
        absl::StrCat("cannot read object ", key, ": ",
                     read_size.ok() ? "short read" : read_size.status().message()));
  }

  absl::StatusOr<std::string> Read(std::string_view key) override {
    ASSIGN_OR_RETURN(const uint64_t size, GetSize(key));
    return ReadRange(key, 0, size);
  }

  bool is_remote() const override { return filesystem_->type_name() == "s3"; }

  absl::StatusOr<std::vector<ObjectInfo>> List(std::string_view prefix) override {
    arrow::fs::FileSelector selector;
    selector.base_dir = root_;
    if (!prefix.empty()) {
      ASSIGN_OR_RETURN(selector.base_dir, GetPath(prefix));
    }
    selector.allow_not_found = true;
    selector.recursive = true;
    const auto infos = filesystem_->GetFileInfo(selector);
    RETURN_IF_ERROR(ToUnavailable(infos.status()));
    std::vector<ObjectInfo> objects;
    for (const arrow::fs::FileInfo& info : *infos) {
      if (!info.IsFile()) continue;
      objects.push_back({info.path().substr(root_.size() + 1), static_cast<uint64_t>(info.size())});
    }
    RETURN_IF_ERROR(CheckListing(objects.empty()));
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  absl::StatusOr<uint64_t> ReadClusterId() override {
    if (std::error_code error; !is_remote() && !std::filesystem::is_directory(root_, error)) {
      return absl::UnavailableError(absl::StrCat(
          "the directory ", root_,
          " of store.uri is missing; mount it, or start a node if the cluster is new"));
    }
    const auto info = filesystem_->GetFileInfo(absl::StrCat(root_, "/", kClusterIdKey));
    RETURN_IF_ERROR(ToUnavailable(info.status()));
    if (!info->IsFile()) return 0;
    const auto file = filesystem_->OpenInputFile(*info);
    RETURN_IF_ERROR(ToUnavailable(file.status()));
    const auto text = (*file)->Read(kMaxClusterIdBytes);
    RETURN_IF_ERROR(ToUnavailable(text.status()));
    uint64_t cluster_id = 0;
    if (absl::SimpleHexAtoi((*text)->ToString(), &cluster_id)) return cluster_id;
    return absl::UnavailableError(absl::StrCat("the object ", kClusterIdKey, " of store.uri ",
                                               root_, " is not a hexadecimal number; delete it"));
  }

  // A share can be unmounted at any time, while a bucket would cost two requests for each check.
  absl::Status CheckOwnership() override {
    if (is_remote() && verified_cluster_id_ == required_cluster_id()) return absl::OkStatus();
    return VerifyClusterId();
  }

  absl::StatusOr<InputFile> ResolveInput(std::string_view uri) override {
    if (absl::ConsumePrefix(&uri, kS3Scheme)) {
      RETURN_IF_ERROR(s3_filesystem_.status());
      return InputFile{*s3_filesystem_, std::string(absl::StripSuffix(uri, "/"))};
    }
    if (!uri.starts_with('/')) {
      return absl::InvalidArgumentError(
          absl::StrCat("input '", uri, "' is neither an absolute path nor an s3:// URI"));
    }
    return InputFile{std::make_shared<arrow::fs::LocalFileSystem>(), std::string(uri)};
  }

 protected:
  arrow::fs::FileSystem& filesystem() const { return *filesystem_; }
  const std::string& root() const { return root_; }

  absl::StatusOr<std::string> GetPath(std::string_view key) const {
    RETURN_IF_ERROR(ValidateKey(key));
    return absl::StrCat(root_, "/", key);
  }

  absl::StatusOr<std::string> GetWritablePath(std::string_view key) {
    RETURN_IF_ERROR(CheckOwnership());
    return GetPath(key);
  }

  // An empty listing may be that of an unmounted directory or of another bucket.
  absl::Status CheckListing(bool is_empty) {
    return is_empty ? VerifyClusterId() : CheckOwnership();
  }

 private:
  absl::Status VerifyClusterId() {
    const uint64_t required_id = required_cluster_id();
    if (required_id == 0 && is_remote()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const uint64_t cluster_id, ReadClusterId());
    verified_cluster_id_ = cluster_id;
    if (required_id == 0 || cluster_id == required_id) return absl::OkStatus();
    if (cluster_id != 0) {
      return absl::UnavailableError(
          absl::StrFormat("store.uri %s belongs to cluster %s, not to this cluster %s", root_,
                          FormatClusterId(cluster_id), FormatClusterId(required_id)));
    }
    return absl::UnavailableError(absl::StrFormat(
        "store.uri %s has no object %s, so it is unmounted or not this cluster's store; if it "
        "replaces that store, create the object with the text %s",
        root_, kClusterIdKey, FormatClusterId(required_id)));
  }

  absl::StatusOr<uint64_t> GetSize(std::string_view key) {
    ASSIGN_OR_RETURN(const std::string path, GetPath(key));
    const auto info = filesystem_->GetFileInfo(path);
    RETURN_IF_ERROR(ToUnavailable(info.status()));
    if (!info->IsFile()) {
      RETURN_IF_ERROR(VerifyClusterId());
      return absl::NotFoundError(absl::StrCat("object ", key, " does not exist"));
    }
    return info->size();
  }

  const std::shared_ptr<arrow::fs::FileSystem> filesystem_;
  const std::string root_;
  // For inputs. An error unless S3 is configured.
  const absl::StatusOr<std::shared_ptr<arrow::fs::FileSystem>> s3_filesystem_;
  std::atomic<uint64_t> verified_cluster_id_ = 0;
};

class DirectoryStore final : public ArrowStore {
 public:
  using ArrowStore::ArrowStore;

  absl::StatusOr<std::unique_ptr<ObjectWriter>> Create(std::string_view key) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    return CreateDurableFile(root(), path);
  }

  absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    ASSIGN_OR_RETURN(const auto writer, CreateDurableFile(root(), path, /*may_replace=*/false));
    RETURN_IF_ERROR(writer->Append(bytes));
    return writer->Commit();
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                    std::string_view after_key,
                                                    size_t max_count) override {
    RETURN_IF_ERROR(ValidateKey(prefix));
    ASSIGN_OR_RETURN(auto objects,
                     ListDurableFiles(root(), std::string(prefix), after_key, max_count));
    RETURN_IF_ERROR(CheckListing(objects.empty()));
    return objects;
  }

  absl::Status CreateDirectory() override { return ToUnavailable(filesystem().CreateDir(root())); }

  // Also removes the directories that become empty, since a build leaves one for each attempt.
  absl::Status Delete(std::string_view key) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    RETURN_IF_ERROR(IgnoreIfMissing(filesystem().DeleteFile(path), path));
    std::filesystem::path directory = std::filesystem::path(path).parent_path();
    std::error_code not_empty;
    while (directory != root() && std::filesystem::remove(directory, not_empty)) {
      directory = directory.parent_path();
    }
    return absl::OkStatus();
  }

  absl::Status DeleteAll(std::string_view prefix) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(prefix));
    return IgnoreIfMissing(filesystem().DeleteDir(path), path);
  }

 private:
  absl::Status IgnoreIfMissing(const arrow::Status& status, const std::string& path) const {
    if (status.ok()) return absl::OkStatus();
    const auto info = filesystem().GetFileInfo(path);
    const bool is_missing = info.ok() && info->type() == arrow::fs::FileType::NotFound;
    return is_missing ? absl::OkStatus() : ToUnavailable(status);
  }
};

class S3ObjectWriter final : public ObjectWriter {
 public:
  S3ObjectWriter(std::shared_ptr<arrow::io::OutputStream> stream, uint64_t max_size)
      : stream_(std::move(stream)), max_size_(max_size) {}

  // The destructor of an open stream would complete the upload.
  ~S3ObjectWriter() override { ARROW_WARN_NOT_OK(stream_->Abort(), "cannot abort an S3 upload"); }

  absl::Status Append(std::string_view bytes) override {
    size_ += bytes.size();
    RETURN_IF_ERROR(CheckSize());
    return ToUnavailable(stream_->Write(bytes));
  }

  absl::Status Commit() override {
    RETURN_IF_ERROR(CheckSize());
    return ToUnavailable(stream_->Close());
  }

 private:
  absl::Status CheckSize() const {
    if (size_ <= max_size_) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        absl::StrCat("an S3 object would have ", size_, " bytes; the limit is ", max_size_));
  }

  const std::shared_ptr<arrow::io::OutputStream> stream_;
  const uint64_t max_size_;
  uint64_t size_ = 0;
};

class S3Store final : public ArrowStore {
 public:
  S3Store(const std::shared_ptr<arrow::fs::FileSystem>& filesystem, std::string root,
          uint64_t max_object_bytes)
      : ArrowStore(filesystem, std::move(root), filesystem),
        client_(*filesystem),
        max_object_bytes_(max_object_bytes) {}

  absl::StatusOr<std::unique_ptr<ObjectWriter>> Create(std::string_view key) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    auto stream = filesystem().OpenOutputStream(path);
    RETURN_IF_ERROR(ToUnavailable(stream.status()));
    return std::make_unique<S3ObjectWriter>(*std::move(stream), max_object_bytes_);
  }

  absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    return client_.PutObjectIfAbsent(path, bytes);
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                    std::string_view after_key,
                                                    size_t max_count) override {
    ASSIGN_OR_RETURN(const std::string path, GetPath(prefix));
    ASSIGN_OR_RETURN(auto objects,
                     client_.ListObjects(path, absl::StrCat(root(), "/", after_key), max_count));
    RETURN_IF_ERROR(CheckListing(objects.empty()));
    for (ObjectInfo& object : objects) object.key.erase(0, root().size() + 1);
    return objects;
  }

  absl::Status DeleteAll(std::string_view prefix) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(prefix));
    return client_.DeletePrefix(path);
  }

  absl::Status Delete(std::string_view key) override {
    ASSIGN_OR_RETURN(const std::string path, GetWritablePath(key));
    return client_.DeleteObject(path);
  }

  absl::StatusOr<std::vector<std::string>> ListMissingLifecycleActions() override {
    return client_.ListMissingLifecycleActions(root());
  }

  uint64_t max_object_bytes() const override { return max_object_bytes_; }

 private:
  const S3Client client_;
  const uint64_t max_object_bytes_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<ObjectStore>> ObjectStore::Open(const ObjectStoreOptions& options) {
  auto s3_filesystem = MakeS3FileSystem(options.s3);
  std::string_view uri = options.uri;
  if (absl::ConsumePrefix(&uri, kS3Scheme)) {
    const std::string root(absl::StripSuffix(uri, "/"));
    RETURN_IF_ERROR(ValidateKey(root));
    RETURN_IF_ERROR(s3_filesystem.status());
    return std::make_shared<S3Store>(*s3_filesystem, root, options.s3.max_object_bytes);
  }
  if (uri.empty() || absl::StrContains(uri, "://")) {
    return absl::InvalidArgumentError(
        absl::StrCat("object store URI '", uri, "' is neither a directory nor an s3:// URI"));
  }
  std::error_code error;
  std::filesystem::path root =
      std::filesystem::weakly_canonical(std::filesystem::absolute(uri), error);
  if (!root.has_filename()) root = root.parent_path();
  if (error) {
    return absl::UnavailableError(
        absl::StrCat("cannot open object store directory ", uri, ": ", error.message()));
  }
  auto store = std::make_shared<DirectoryStore>(std::make_shared<arrow::fs::LocalFileSystem>(),
                                                root, std::move(s3_filesystem));
  if (options.create_directory) RETURN_IF_ERROR(store->CreateDirectory());
  return store;
}

absl::Status ObjectStore::Write(std::string_view key, std::string_view bytes) {
  absl::Status status = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<ObjectWriter> writer, Create(key));
    RETURN_IF_ERROR(writer->Append(bytes));
    return writer->Commit();
  }();
  has_write_failed_ = !status.ok();
  return status;
}

absl::Status ObjectStore::WriteClusterId(uint64_t cluster_id) {
  return Write(kClusterIdKey, FormatClusterId(cluster_id) + "\n");
}

void ObjectStore::RequireClusterId(uint64_t cluster_id) {
  if (cluster_id != 0) required_cluster_id_ = cluster_id;
}

std::string FormatClusterId(uint64_t cluster_id) { return absl::StrFormat("%016x", cluster_id); }

}  // namespace flashvec
