#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/log/check.h>
#include <absl/status/statusor.h>

#include "build/task/blob_reader.h"
#include "build/task/blob_set.h"
#include "build/task/record_format.h"
#include "flashvec/internal/build_task.pb.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

// Vector records ordered by a hash of their ids: a random order that does not depend on the order
// in which a shuffle delivered them.
struct VectorRecords {
  Matrix vectors;  // Canonical.
  std::vector<uint64_t> ids;
  // Each record's whole payload, which may continue after the vector. Points into `segments`.
  std::vector<std::string_view> payloads;
  std::vector<std::unique_ptr<const std::string>> segments;
};

// One attempt of a task: its inputs and the object that it writes. Every read and write returns
// CANCELLED after a stop request. Not thread-safe.
class TaskContext {
 public:
  TaskContext(const pb::TaskId& id, pb::TaskInput input, ObjectStore& store, std::string output_key,
              std::unique_ptr<ObjectWriter> output, std::stop_token stop_token);

  const pb::TaskInput& input() const { return input_; }
  const pb::BuildSpec& spec() const { return input_.spec(); }
  const pb::BuildLayout& layout() const { return input_.layout(); }
  const BlobSet& blobs() const { return blobs_; }
  const BlobReader& reader() const { return reader_; }
  ObjectStore& store() const { return store_; }
  const std::stop_token& stop_token() const { return stop_token_; }
  pb::TaskSummary& summary() { return summary_; }
  VectorFormat GetVectorFormat() const;

  absl::Status CheckCancelled() const;

  // Calls `process` for each key of the task and returns the first error.
  absl::Status ForEachKey(absl::FunctionRef<absl::Status(uint32_t)> process) const;

  // Reads the only input blob of `kind` and `key`.
  template <typename Message>
  absl::StatusOr<Message> ReadMessage(pb::BlobKind kind, uint32_t key = 0) const {
    return reader_.ReadMessage<Message>(blobs_.Get(kind, key));
  }

  // Reads all input blobs of `kind`, in key order.
  template <typename Message>
  absl::StatusOr<std::vector<Message>> ReadMessages(pb::BlobKind kind) const {
    std::vector<Message> messages;
    RETURN_IF_ERROR(ReadBlobs(blobs_.Find(kind), [&](const pb::Blob&, const std::string& bytes) {
      CHECK(messages.emplace_back().ParseFromString(bytes));
      return absl::OkStatus();
    }));
    return messages;
  }

  // Passes `blobs` to `consume` in order, reading several at a time to hide the store's latency.
  absl::Status ReadBlobs(
      BlobSpan blobs, absl::FunctionRef<absl::Status(const pb::Blob&, std::string)> consume) const;

  // Streams the records of `segments`.
  absl::Status ReadRecords(BlobSpan segments,
                           absl::FunctionRef<absl::Status(Record)> consume) const;

  // Loads all vector records of one key. Returns RESOURCE_EXHAUSTED if they would take more than
  // half of the worker's memory, and FAILED_PRECONDITION if two have the same id.
  absl::StatusOr<VectorRecords> ReadVectors(pb::BlobKind kind, uint32_t key = 0) const;

  // Appends `bytes` to the output. The caller sets the kind, keys and record count of `blob`.
  absl::Status WriteBlob(pb::Blob blob, std::string_view bytes);
  absl::Status WriteBlob(pb::BlobKind kind, uint32_t key, std::string_view bytes);

  // Appends the summary and makes the output durable.
  absl::StatusOr<pb::TaskResult> Commit();

 private:
  pb::TaskInput input_;
  BlobSet blobs_;
  ObjectStore& store_;
  BlobReader reader_;
  std::string output_key_;
  std::unique_ptr<ObjectWriter> output_;
  uint64_t output_size_ = 0;
  std::stop_token stop_token_;
  pb::TaskSummary summary_;
};

}  // namespace flashvec
