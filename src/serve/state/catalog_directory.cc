#include "serve/state/catalog_directory.h"

#include <fstream>
#include <set>
#include <sstream>
#include <system_error>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "storage/objects/durable_file_writer.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

constexpr char kRecordsName[] = "catalog";
constexpr char kChangesName[] = "catalog-changes";
// With fewer, the whole catalog is written again.
constexpr size_t kMinRecordsPerChange = 32;
constexpr char kProcessName[] = "process";
constexpr char kPeersName[] = "peers";
constexpr char kDenylistExtension[] = ".denylist";
constexpr size_t kChecksumLength = 16;

std::string FormatChecksum(uint64_t checksum) { return absl::StrFormat("%016x", checksum); }

std::optional<std::string> ReadFile(const fs::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) return std::nullopt;
  return (std::ostringstream() << file.rdbuf()).str();
}

template <typename Message>
std::optional<Message> ReadMessage(const fs::path& path) {
  const std::optional<std::string> contents = ReadFile(path);
  if (!contents) return std::nullopt;
  const std::string bytes = contents->substr(std::min(kChecksumLength, contents->size()));
  Message message;
  if (contents->starts_with(FormatChecksum(HashBytes(bytes))) && message.ParseFromString(bytes)) {
    return message;
  }
  spdlog::warn("ignoring the corrupt file {}", path.string());
  return std::nullopt;
}

absl::Status WriteMessage(const fs::path& path, const google::protobuf::Message& message) {
  const std::string bytes = message.SerializeAsString();
  return WriteDurableFile(path, FormatChecksum(HashBytes(bytes)) + bytes);
}

void DeleteFiles(const fs::path& directory, std::string_view extension,
                 const std::set<fs::path>& kept_paths = {}) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    const fs::path& path = entry.path();
    if (path.extension() == extension && !kept_paths.contains(path)) fs::remove(path, ignored);
  }
}

}  // namespace

CatalogDirectory::CatalogDirectory(fs::path path) : path_(std::move(path)) {
  DeleteFiles(path_, ".tmp");
}

std::optional<CatalogRecords> CatalogDirectory::ReadRecords() const {
  const auto records = ReadMessage<pb::CatalogRecords>(path_ / kRecordsName);
  if (!records) return std::nullopt;
  CatalogRecords result = DecodeRecords(*records);
  if (std::error_code ignored; !fs::exists(path_ / kChangesName, ignored)) return result;
  const auto message = ReadMessage<pb::CatalogRecords>(path_ / kChangesName);
  if (!message) return std::nullopt;
  const CatalogRecords changes = DecodeRecords(*message);
  if (GetClusterId(changes) == GetClusterId(result)) MergeRecords(changes, result);
  return result;
}

absl::Status CatalogDirectory::WriteRecords(const CatalogRecords& records,
                                            CatalogVersion& base_version) const {
  if (!base_version.empty() && GetClusterId(records) != 0) {
    const pb::CatalogRecords changes = EncodeRecords(records, base_version);
    if (!changes.has_cluster() &&
        changes.indexes_size() * kMinRecordsPerChange <= records.indexes.size()) {
      return WriteMessage(path_ / kChangesName, changes);
    }
  }
  base_version.clear();
  RETURN_IF_ERROR(WriteMessage(path_ / kRecordsName, EncodeRecords(records)));
  base_version = GetCatalogVersion(records);
  // If the file remains, it has only older records.
  std::error_code ignored;
  fs::remove(path_ / kChangesName, ignored);
  return absl::OkStatus();
}

std::optional<pb::NodeRecord> CatalogDirectory::ReadProcess() const {
  return ReadMessage<pb::NodeRecord>(path_ / kProcessName);
}

absl::Status CatalogDirectory::WriteProcess(const pb::NodeRecord& process) const {
  return WriteMessage(path_ / kProcessName, process);
}

std::optional<pb::ClusterRecord> CatalogDirectory::ReadPeers() const {
  return ReadMessage<pb::ClusterRecord>(path_ / kPeersName);
}

absl::Status CatalogDirectory::WritePeers(const pb::ClusterRecord& peers) const {
  return WriteMessage(path_ / kPeersName, peers);
}

std::optional<std::string> CatalogDirectory::ReadDenylist(uint64_t checksum) const {
  std::optional<std::string> bytes = ReadFile(GetDenylistPath(checksum));
  if (bytes && HashBytes(*bytes) != checksum) bytes.reset();
  return bytes;
}

absl::Status CatalogDirectory::WriteDenylist(std::string_view bytes) const {
  return WriteDurableFile(GetDenylistPath(HashBytes(bytes)), bytes);
}

void CatalogDirectory::DeleteDenylistsExcept(const std::set<uint64_t>& checksums) const {
  std::set<fs::path> used_paths;
  for (const uint64_t checksum : checksums) used_paths.insert(GetDenylistPath(checksum));
  DeleteFiles(path_, kDenylistExtension, used_paths);
}

fs::path CatalogDirectory::GetDenylistPath(uint64_t checksum) const {
  return path_ / (FormatChecksum(checksum) + kDenylistExtension);
}

}  // namespace flashvec
