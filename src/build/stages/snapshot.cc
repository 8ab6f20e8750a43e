#include "build/stages/snapshot.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <absl/strings/str_cat.h>
#include <arrow/filesystem/filesystem.h>

#include "build/planning/build_layout.h"
#include "build/verification/multiset_digest.h"
#include "dataset/arrow_status.h"
#include "dataset/file_format.h"
#include "dataset/id_reader.h"
#include "dataset/vector_reader.h"
#include "util/parallel.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// The threads mostly wait for the filesystem.
constexpr size_t kFileThreadCount = 16;

// Returns the error with the lowest index.
absl::Status ForEachFile(size_t file_count, absl::FunctionRef<absl::Status(size_t)> process) {
  std::vector<absl::Status> statuses(file_count);
  RunInParallel(file_count, kFileThreadCount,
                [&](size_t index) { statuses[index] = process(index); });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

absl::StatusOr<pb::PinnedFile> PinFile(const std::string& uri, ObjectStore& store) {
  if (!IsValidUtf8(uri)) return absl::InvalidArgumentError(uri + ": the path is not UTF-8");
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  ASSIGN_OR_RETURN(const auto info, FromArrow(file.filesystem->GetFileInfo(file.path)));
  if (!info.IsFile()) return absl::NotFoundError(absl::StrCat(uri, ": no such file"));
  pb::PinnedFile pinned;
  pinned.set_uri(uri);
  pinned.set_size(info.size());
  pinned.set_modification_time_ns(info.mtime().time_since_epoch().count());
  return pinned;
}

absl::Status CheckFileUnchanged(const pb::PinnedFile& pinned, ObjectStore& store) {
  const absl::StatusOr<pb::PinnedFile> current = PinFile(pinned.uri(), store);
  if (!current.ok() && !absl::IsNotFound(current.status())) return current.status();
  if (current.ok() && current->size() == pinned.size() &&
      current->modification_time_ns() == pinned.modification_time_ns()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat("input file ", pinned.uri(),
                                                    current.ok() ? " changed" : " was deleted",
                                                    " after the build read it"));
}

absl::StatusOr<std::vector<std::string>> ExpandInputs(const pb::BuildSpec& spec, ObjectStore& store,
                                                      std::vector<std::string>& warnings) {
  std::vector<std::string> uris;
  std::vector<std::string> skipped_uris;
  for (const std::string& input : spec.inputs()) {
    ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(input));
    std::vector<std::string> skipped_paths;
    ASSIGN_OR_RETURN(const std::vector<InputFile> files,
                     ExpandInputPattern(pattern, &skipped_paths));
    const std::string scheme = input.starts_with('/') ? "" : "s3://";
    for (const InputFile& file : files) uris.push_back(scheme + file.path);
    for (const std::string& path : skipped_paths) skipped_uris.push_back(scheme + path);
  }
  std::erase(skipped_uris, spec.ids_file());
  if (!skipped_uris.empty()) {
    warnings.push_back(
        absl::StrCat("skipped ", skipped_uris.size(),
                     " of the input's files for lack of a vector file extension, such as ",
                     std::ranges::min(skipped_uris)));
  }
  return uris;
}

// A table usually has its ids in a column, perhaps under another name.
void WarnIfTableLacksIds(const pb::Snapshot& snapshot, std::vector<std::string>& warnings) {
  const std::string& uri = snapshot.files(0).file().uri();
  const FileFormat format = GetFileFormat(uri).value();
  if (snapshot.has_ids() || (format != FileFormat::kParquet && format != FileFormat::kJsonLines)) {
    return;
  }
  warnings.push_back(absl::StrCat(
      uri, " has no column 'id', so the ids are row indices; --id-column selects another column"));
}

absl::StatusOr<std::unique_ptr<VectorReader>> OpenReader(const pb::Snapshot& snapshot,
                                                         const std::string& uri,
                                                         ObjectStore& store) {
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  // kL2 leaves the values as they are stored.
  return VectorReader::Open(file, {.metric = kL2,
                                   .embedding_column = snapshot.embedding_column(),
                                   .id_column = snapshot.id_column()});
}

struct InspectedFile {
  pb::SnapshotFile file;
  VectorSchema schema;
  uint64_t row_count = 0;
};

absl::Status InspectFile(const pb::Snapshot& snapshot, const std::string& uri, ObjectStore& store,
                         InspectedFile& result) {
  ASSIGN_OR_RETURN(*result.file.mutable_file(), PinFile(uri, store));
  ASSIGN_OR_RETURN(const auto reader, OpenReader(snapshot, uri, store));
  result.schema = reader->schema();
  if (result.schema.dimension == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto ranges, reader->SplitRows(GetRangeRowCount(result.schema.dimension)));
  for (const RowRange& range : ranges) {
    pb::SnapshotRange& pinned = *result.file.add_ranges();
    pinned.set_first_row(range.first_row);
    pinned.set_row_count(range.row_count);
    pinned.set_byte_offset(range.byte_offset);
    pinned.set_continues_row_group(range.continues_row_group);
    result.row_count += range.row_count;
  }
  return absl::OkStatus();
}

absl::Status AppendFile(InspectedFile inspected, pb::Snapshot& snapshot) {
  const VectorSchema& schema = inspected.schema;
  const std::string& uri = inspected.file.file().uri();
  const auto element_type = static_cast<uint32_t>(schema.element_type);
  if (snapshot.files().empty()) {
    snapshot.set_dimension(schema.dimension);
    snapshot.set_element_type(element_type);
    snapshot.set_has_ids(schema.has_ids);
  } else if (const std::string& first_uri = snapshot.files(0).file().uri();
             schema.dimension != snapshot.dimension()) {
    return absl::InvalidArgumentError(absl::StrCat(uri, " has dimension ", schema.dimension,
                                                   ", but ", first_uri, " has dimension ",
                                                   snapshot.dimension()));
  } else if (schema.has_ids != snapshot.has_ids()) {
    return absl::InvalidArgumentError(
        absl::StrCat("only one of ", first_uri, " and ", uri, " has an id column"));
  } else if (element_type != snapshot.element_type()) {
    snapshot.set_element_type(static_cast<uint32_t>(ElementType::kFloat32));
  }
  inspected.file.set_first_row(snapshot.vector_count());
  snapshot.set_vector_count(snapshot.vector_count() + inspected.row_count);
  *snapshot.add_files() = std::move(inspected.file);
  return absl::OkStatus();
}

absl::Status PinIdFile(const std::string& uri, ObjectStore& store, pb::Snapshot& snapshot) {
  ASSIGN_OR_RETURN(*snapshot.mutable_ids_file(), PinFile(uri, store));
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  ASSIGN_OR_RETURN(const uint64_t id_count, CountIds(file));
  if (id_count != snapshot.vector_count()) {
    return absl::InvalidArgumentError(absl::StrCat(
        uri, " has ", id_count, " ids, but the input has ", snapshot.vector_count(), " rows"));
  }
  snapshot.set_has_ids(true);
  return absl::OkStatus();
}

absl::StatusOr<InputBatch> ReadBatch(const pb::Snapshot& snapshot, const pb::SnapshotFile& file,
                                     const pb::SnapshotRange& range, Metric metric,
                                     VectorReader& reader, ObjectStore& store) {
  ASSIGN_OR_RETURN(VectorBatch rows,
                   reader.ReadRows({range.first_row(), range.row_count(), range.byte_offset()}));
  InputBatch batch{file.first_row() + range.first_row(), std::move(rows.ids), rows.vectors,
                   std::move(rows.vectors)};
  for (size_t row = 0; row < range.row_count(); ++row) {
    const absl::Status status = CanonicalizeVector(metric, batch.canonical_vectors.row(row));
    if (!status.ok()) return AddContext(status, DescribeRow(snapshot, batch.first_row + row));
  }
  if (snapshot.has_ids_file()) {
    ASSIGN_OR_RETURN(const InputFile ids_file, store.ResolveInput(snapshot.ids_file().uri()));
    ASSIGN_OR_RETURN(batch.ids, ReadIds(ids_file, batch.first_row, range.row_count()));
  } else if (!snapshot.has_ids()) {
    batch.ids.resize(range.row_count());
    std::iota(batch.ids.begin(), batch.ids.end(), batch.first_row);
  }
  return batch;
}

absl::Status ReadFiles(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                       absl::FunctionRef<absl::Status(const InputBatch&)> consume) {
  for (const pb::SnapshotFile& file : snapshot.files()) {
    ASSIGN_OR_RETURN(const auto reader, OpenReader(snapshot, file.file().uri(), store));
    const VectorSchema& schema = reader->schema();
    if (schema.dimension != snapshot.dimension() ||
        (!snapshot.has_ids_file() && schema.has_ids != snapshot.has_ids())) {
      return absl::FailedPreconditionError(
          absl::StrCat("the schema of input file ", file.file().uri(), " changed"));
    }
    for (const pb::SnapshotRange& range : file.ranges()) {
      ASSIGN_OR_RETURN(const InputBatch batch,
                       ReadBatch(snapshot, file, range, metric, *reader, store));
      RETURN_IF_ERROR(consume(batch));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<pb::Snapshot> PinSnapshot(const pb::BuildSpec& spec, ObjectStore& store,
                                         std::vector<std::string>& warnings) {
  pb::Snapshot snapshot;
  snapshot.set_embedding_column(spec.embedding_column());
  snapshot.set_id_column(spec.id_column());
  ASSIGN_OR_RETURN(const std::vector<std::string> uris, ExpandInputs(spec, store, warnings));
  std::vector<InspectedFile> files(uris.size());
  RETURN_IF_ERROR(ForEachFile(uris.size(), [&](size_t index) {
    return InspectFile(snapshot, uris[index], store, files[index]);
  }));
  for (InspectedFile& file : files) {
    if (file.row_count > 0) RETURN_IF_ERROR(AppendFile(std::move(file), snapshot));
  }
  if (snapshot.vector_count() == 0) {
    return absl::InvalidArgumentError(absl::StrCat("the input has no rows: ", uris.front()));
  }
  if (!spec.ids_file().empty()) RETURN_IF_ERROR(PinIdFile(spec.ids_file(), store, snapshot));
  WarnIfTableLacksIds(snapshot, warnings);
  return snapshot;
}

absl::Status CheckSnapshotUnchanged(const pb::Snapshot& snapshot, ObjectStore& store) {
  if (snapshot.has_ids_file()) RETURN_IF_ERROR(CheckFileUnchanged(snapshot.ids_file(), store));
  return ForEachFile(snapshot.files().size(), [&](size_t index) {
    return CheckFileUnchanged(snapshot.files(static_cast<int>(index)).file(), store);
  });
}

std::vector<pb::Snapshot> SplitSnapshot(const pb::Snapshot& snapshot, uint64_t min_row_count) {
  pb::Snapshot empty_part = snapshot;
  empty_part.clear_files();
  std::vector<pb::Snapshot> parts;
  uint64_t part_row_count = min_row_count;
  for (const pb::SnapshotFile& file : snapshot.files()) {
    pb::SnapshotFile* part_file = nullptr;
    for (const pb::SnapshotRange& range : file.ranges()) {
      if (part_row_count >= min_row_count && !range.continues_row_group()) {
        parts.push_back(empty_part);
        part_row_count = 0;
        part_file = nullptr;
      }
      if (part_file == nullptr) {
        part_file = parts.back().add_files();
        *part_file->mutable_file() = file.file();
        part_file->set_first_row(file.first_row());
      }
      *part_file->add_ranges() = range;
      part_row_count += range.row_count();
    }
  }
  return parts;
}

std::string DescribeRow(const pb::Snapshot& snapshot, uint64_t row) {
  const auto file =
      std::ranges::upper_bound(snapshot.files(), row, {}, &pb::SnapshotFile::first_row) - 1;
  return absl::StrCat(file->file().uri(), ", row ", row - file->first_row());
}

void AddRowsToDigest(const InputBatch& batch, pb::MultisetDigest& digest) {
  for (size_t row = 0; row < batch.ids.size(); ++row) {
    const std::span<const float> vector = batch.stored_vectors.row(row);
    const std::string_view bytes(reinterpret_cast<const char*>(vector.data()), vector.size_bytes());
    AddToDigest(CombineHashes(batch.ids[row], HashBytes(bytes)), digest);
  }
}

absl::Status ReadSnapshot(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                          absl::FunctionRef<absl::Status(const InputBatch&)> consume) {
  absl::Status status = ReadFiles(snapshot, metric, store, consume);
  // Afterward, so that it covers a change during the read and explains an error that it caused.
  RETURN_IF_ERROR(CheckSnapshotUnchanged(snapshot, store));
  return status;
}

}  // namespace flashvec
