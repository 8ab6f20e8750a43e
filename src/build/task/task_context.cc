#include "build/task/task_context.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/task/task_limits.h"
#include "build/task/task_objects.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/status_macros.h"
#include "util/streaming_hash.h"

namespace flashvec {
namespace {

constexpr size_t kReadThreadCount = 8;
constexpr size_t kReadAheadBlobCount = 256;
constexpr size_t kMaxSummaryCopyBytes = 64 << 10;
constexpr uint64_t kReadAheadBytes = 32 << 20;
constexpr size_t kMaxDeferredBytes = 32 << 20;

// How many of the first `blobs` to read together; at least one.
size_t CountReadAheadBlobs(BlobSpan blobs) {
  size_t count = 1;
  for (uint64_t bytes = blobs[0].size(); count < std::min(blobs.size(), kReadAheadBlobCount);
       ++count) {
    bytes += blobs[count].size();
    if (bytes > kReadAheadBytes) break;
  }
  return count;
}

absl::StatusOr<std::vector<std::string>> ReadInParallel(const BlobReader& reader, BlobSpan blobs) {
  std::vector<BlobSpan> requests;
  while (!blobs.empty()) requests.push_back(ConsumeNearbyBlobs(blobs));
  std::vector<absl::StatusOr<std::vector<std::string>>> responses(requests.size());
  RunInParallel(requests.size(), kReadThreadCount,
                [&](size_t index) { responses[index] = reader.ReadNearbyBlobs(requests[index]); });
  std::vector<std::string> contents;
  for (absl::StatusOr<std::vector<std::string>>& response : responses) {
    RETURN_IF_ERROR(response.status());
    std::ranges::move(*response, std::back_inserter(contents));
  }
  return contents;
}

absl::Status SortByIdHash(std::vector<std::string_view>& payloads) {
  std::vector<std::pair<uint64_t, std::string_view>> sorted;
  sorted.reserve(payloads.size());
  for (const std::string_view payload : payloads) {
    std::string_view prefix = payload;
    ASSIGN_OR_RETURN(const uint64_t id, ConsumeValue<uint64_t>(prefix));
    sorted.emplace_back(MixBits(id), payload);
  }
  std::ranges::sort(sorted);
  for (size_t row = 0; row < sorted.size(); ++row) payloads[row] = sorted[row].second;
  return absl::OkStatus();
}

}  // namespace

absl::Status ParseTaskMessage(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromString(bytes)) return absl::OkStatus();
  return MakeMalformedRecordError(absl::StrCat("cannot parse a ", message.GetTypeName()));
}

TaskContext::TaskContext(const pb::TaskId& id, pb::TaskInput input, ObjectStore& store,
                         std::string attempt_prefix, std::stop_token stop_token)
    : input_(std::move(input)),
      blobs_({input_.blobs().begin(), input_.blobs().end()}),
      store_(store),
      reader_(store),
      attempt_prefix_(std::move(attempt_prefix)),
      stop_token_(std::move(stop_token)) {
  for (const pb::TaskResult& producer : input_.producers()) reader_.AddProducer(producer);
  for (const pb::BlobDirectoryRef& ref : input_.directories()) {
    directories_.try_emplace(ref.kind(), store, ref.directory());
  }
  *summary_.mutable_id() = id;
}

VectorFormat TaskContext::GetVectorFormat() const {
  return {spec().metric(), layout().dimension(), static_cast<ElementType>(layout().element_type())};
}

absl::Status TaskContext::CheckCancelled() const {
  return stop_token_.stop_requested() ? absl::CancelledError("the task attempt was cancelled")
                                      : absl::OkStatus();
}

absl::Status TaskContext::ForEachKey(absl::FunctionRef<absl::Status(uint32_t)> process) const {
  for (uint32_t index = 0; index < input_.key_count(); ++index) {
    RETURN_IF_ERROR(CheckCancelled());
    RETURN_IF_ERROR(process(input_.first_key() + index));
  }
  return absl::OkStatus();
}

absl::Status TaskContext::ParseMessage(std::string_view bytes,
                                       google::protobuf::Message& message) const {
  RETURN_IF_ERROR(ParseTaskMessage(bytes, message));
  return ValidateTaskMessage(message, input_);
}

absl::StatusOr<pb::Blob> TaskContext::FindBlob(pb::BlobKind kind, uint32_t key) {
  return directories_.at(kind).FindBlob(key, reader_);
}

absl::Status TaskContext::ReadBlobs(
    BlobSpan blobs, absl::FunctionRef<absl::Status(const pb::Blob&, std::string)> consume) const {
  while (!blobs.empty()) {
    RETURN_IF_ERROR(CheckCancelled());
    ASSIGN_OR_RETURN(std::vector<std::string> contents,
                     ReadInParallel(reader_, blobs.first(CountReadAheadBlobs(blobs))));
    for (size_t index = 0; index < contents.size(); ++index) {
      if (blobs[index].indexed_size() == 0) {
        RETURN_IF_ERROR(consume(blobs[index], std::move(contents[index])));
        continue;
      }
      pb::BlobList segments;
      RETURN_IF_ERROR(ParseTaskMessage(contents[index], segments));
      for (const pb::Blob& segment : segments.blobs()) {
        if (reader_.HasProducer(segment)) continue;
        return MakeMalformedRecordError("an index lists a segment of an unknown task");
      }
      RETURN_IF_ERROR(
          ReadBlobs(std::vector(segments.blobs().begin(), segments.blobs().end()), consume));
    }
    blobs = blobs.subspan(contents.size());
  }
  return absl::OkStatus();
}

absl::Status TaskContext::ReadRecords(BlobSpan segments,
                                      absl::FunctionRef<absl::Status(Record)> consume) const {
  return ReadBlobs(segments, [&](const pb::Blob&, const std::string& segment) {
    for (std::string_view rest = segment; !rest.empty();) {
      ASSIGN_OR_RETURN(const Record record, ConsumeRecord(rest));
      RETURN_IF_ERROR(consume(record));
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<VectorRecords> TaskContext::ReadVectors(std::initializer_list<pb::BlobKind> kinds,
                                                       uint32_t key) const {
  std::vector<pb::Blob> segments;
  for (const pb::BlobKind kind : kinds) {
    std::ranges::copy(blobs_.Find(kind, key), std::back_inserter(segments));
  }
  const std::string name = absl::StrCat(pb::BlobKind_Name(*kinds.begin()), " ", key);
  const uint64_t row_count = SumRecordCounts(segments);
  const VectorFormat format = GetVectorFormat();
  const uint64_t bytes = SumBlobBytes(segments) + row_count * GetLoadedRowBytes(format.dimension());
  RETURN_IF_ERROR(RequireWorkerMemory(spec(), 1 + input_.extra_thread_count(), 2 * bytes,
                                      absl::StrCat("the ", row_count, " vectors of ", name)));

  VectorRecords records;
  records.payloads.reserve(row_count);
  RETURN_IF_ERROR(ReadBlobs(segments, [&](const pb::Blob&, std::string segment) {
    records.segments.push_back(std::make_unique<const std::string>(std::move(segment)));
    for (std::string_view rest = *records.segments.back(); !rest.empty();) {
      ASSIGN_OR_RETURN(const Record record, ConsumeRecord(rest));
      records.payloads.push_back(record.payload);
    }
    return absl::OkStatus();
  }));
  if (records.payloads.size() != row_count) {
    return MakeMalformedRecordError(
        absl::StrCat(name, " has ", records.payloads.size(), " records; expected ", row_count));
  }
  RETURN_IF_ERROR(SortByIdHash(records.payloads));
  records.vectors = Matrix(row_count, format.dimension());
  records.ids.resize(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    std::string_view payload = records.payloads[row];
    ASSIGN_OR_RETURN(records.ids[row], format.Consume(payload, records.vectors.row(row)));
  }
  if (const auto repeated = std::ranges::adjacent_find(records.ids);
      repeated != records.ids.end()) {
    return absl::FailedPreconditionError(
        absl::StrCat("the shuffle delivered id ", *repeated, " twice to ", name));
  }
  return records;
}

absl::Status TaskContext::StreamUnlistedBlob(
    absl::FunctionRef<absl::Status(AppendFunction)> produce, pb::Blob& blob) {
  RETURN_IF_ERROR(CheckCancelled());
  const std::string_view name = GetObjectName(blob);
  OutputObject& output = outputs_[name];
  if (output.writer == nullptr) {
    ASSIGN_OR_RETURN(output.writer, store_.Create(absl::StrCat(attempt_prefix_, "/", name)));
  }
  blob.set_producer_stage(summary_.id().stage());
  blob.set_producer_index(summary_.id().index());
  blob.set_offset(output.size);
  StreamingHash checksum;
  RETURN_IF_ERROR(produce([&](std::string_view bytes) {
    checksum.Append(bytes);
    output.size += bytes.size();
    return output.writer->Append(bytes);
  }));
  blob.set_size(output.size - blob.offset());
  blob.set_checksum(checksum.GetHash());
  return absl::OkStatus();
}

absl::Status TaskContext::WriteUnlistedBlob(std::string_view bytes, pb::Blob& blob) {
  return StreamUnlistedBlob([&](AppendFunction append) { return append(bytes); }, blob);
}

absl::Status TaskContext::StreamBlob(pb::BlobKind kind, uint32_t key,
                                     absl::FunctionRef<absl::Status(AppendFunction)> produce) {
  pb::Blob& blob = *summary_.add_blobs();
  blob.set_kind(kind);
  blob.set_key(key);
  return StreamUnlistedBlob(produce, blob);
}

absl::Status TaskContext::WriteBlob(pb::BlobKind kind, uint32_t key, std::string_view bytes) {
  return StreamBlob(kind, key, [&](AppendFunction append) { return append(bytes); });
}

absl::Status TaskContext::WriteMessage(pb::BlobKind kind, uint32_t key,
                                       const google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(std::string bytes, SerializeMessage(message));
  deferred_bytes_ += bytes.size();
  deferred_messages_.emplace(std::pair(kind, key), std::move(bytes));
  return deferred_bytes_ > kMaxDeferredBytes ? WriteDeferredMessages() : CheckCancelled();
}

absl::Status TaskContext::WriteDeferredMessages() {
  deferred_bytes_ = 0;
  for (const auto& [id, bytes] : std::exchange(deferred_messages_, {})) {
    RETURN_IF_ERROR(WriteBlob(id.first, id.second, bytes));
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::TaskResult> TaskContext::Commit() {
  RETURN_IF_ERROR(WriteDeferredMessages());
  ASSIGN_OR_RETURN(const std::string summary, SerializeMessage(summary_));
  pb::Blob summary_blob;
  RETURN_IF_ERROR(WriteUnlistedBlob(summary, summary_blob));

  pb::TaskResult result;
  *result.mutable_id() = summary_.id();
  result.set_stage_kind(input_.stage_kind());
  result.set_stage_task_count(input_.stage_task_count());
  result.set_history_fingerprint(input_.history_fingerprint());
  *result.mutable_summary() = MakeObjectRef(absl::StrCat(attempt_prefix_, "/", kMainObjectName),
                                            summary_blob.offset(), summary);
  if (summary.size() <= kMaxSummaryCopyBytes) result.set_summary_copy(summary);
  for (const auto& [name, output] : outputs_) {
    RETURN_IF_ERROR(output.writer->Commit());
    if (name != kMainObjectName) (*result.mutable_transient_object_sizes())[name] = output.size;
  }
  return result;
}

}  // namespace flashvec
