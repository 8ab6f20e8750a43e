#include "serve/state/catalog_directory.h"

#include <fstream>
#include <set>
#include <sstream>
#include <system_error>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/replication/catalog_version.h"
#include "storage/objects/durable_file_writer.h"
#include "util/hash.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

constexpr char kRecordsName[] = "catalog";
constexpr char kProcessName[] = "process";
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
  return DecodeRecords(*records);
}

absl::Status CatalogDirectory::WriteRecords(const CatalogRecords& records) const {
  return WriteMessage(path_ / kRecordsName, EncodeRecords(records));
}

std::optional<pb::NodeRecord> CatalogDirectory::ReadProcess() const {
  return ReadMessage<pb::NodeRecord>(path_ / kProcessName);
}

absl::Status CatalogDirectory::WriteProcess(const pb::NodeRecord& process) const {
  return WriteMessage(path_ / kProcessName, process);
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
