#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "build/task/blob_directory.h"
#include "build/task/blob_reader.h"
#include "build/task/blob_set.h"
#include "build/task/message_validation.h"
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

// Returns FAILED_PRECONDITION if `bytes`, which another task wrote, are malformed.
absl::Status ParseTaskMessage(std::string_view bytes, google::protobuf::MessageLite& message);

// One attempt of a task: its inputs and the objects that it writes. Every read and write returns
// CANCELLED after a stop request. Not thread-safe.
class TaskContext {
 public:
  TaskContext(const pb::TaskId& id, pb::TaskInput input, ObjectStore& store,
              std::string attempt_prefix, std::stop_token stop_token);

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

  // ParseTaskMessage and ValidateTaskMessage.
  absl::Status ParseMessage(std::string_view bytes, google::protobuf::Message& message) const;

  // Reads the only input blob of `kind` and `key`.
  template <typename Message>
  absl::StatusOr<Message> ReadMessage(pb::BlobKind kind, uint32_t key = 0) const {
    ASSIGN_OR_RETURN(const pb::Blob blob, blobs_.FindUnique(kind, key));
    ASSIGN_OR_RETURN(Message message, reader_.ReadMessage<Message>(blob));
    RETURN_IF_ERROR(ValidateTaskMessage(message, input_));
    return message;
  }

  // Reads all input blobs of `kind`, in key order.
  template <typename Message>
  absl::StatusOr<std::vector<Message>> ReadMessages(pb::BlobKind kind) const {
    std::vector<Message> messages;
    RETURN_IF_ERROR(ReadBlobs(blobs_.Find(kind), [&](const pb::Blob&, const std::string& bytes) {
      return ParseMessage(bytes, messages.emplace_back());
    }));
    return messages;
  }

  // Looks `key` up in the task's directory of `kind`; see StageBuilder::AddDirectory.
  absl::StatusOr<pb::Blob> FindBlob(pb::BlobKind kind, uint32_t key);

  // Passes `blobs` to `consume` in order, reading several at a time to hide the store's latency. An
  // index is replaced by its segments.
  absl::Status ReadBlobs(
      BlobSpan blobs, absl::FunctionRef<absl::Status(const pb::Blob&, std::string)> consume) const;

  // Streams the records of `segments`.
  absl::Status ReadRecords(BlobSpan segments,
                           absl::FunctionRef<absl::Status(Record)> consume) const;

  // Loads all vector records of one key. Returns RESOURCE_EXHAUSTED if they would take more than
  // half of the task's memory, and FAILED_PRECONDITION if two have the same id.
  absl::StatusOr<VectorRecords> ReadVectors(std::initializer_list<pb::BlobKind> kinds,
                                            uint32_t key) const;
  absl::StatusOr<VectorRecords> ReadVectors(pb::BlobKind kind, uint32_t key = 0) const {
    return ReadVectors({kind}, key);
  }

  // Append `bytes` to the output, and list them in the summary. Messages are deferred and ordered
  // by kind, so that one request can read those of consecutive keys.
  absl::Status WriteBlob(pb::BlobKind kind, uint32_t key, std::string_view bytes);
  absl::Status WriteMessage(pb::BlobKind kind, uint32_t key,
                            const google::protobuf::MessageLite& message);

  using AppendFunction = absl::FunctionRef<absl::Status(std::string_view)>;
  // Like WriteBlob, for the bytes that `produce` appends. It must write no other blob.
  absl::Status StreamBlob(pb::BlobKind kind, uint32_t key,
                          absl::FunctionRef<absl::Status(AppendFunction)> produce);

  // Appends `bytes` to the output and completes `blob`, which has its kind and keys, without
  // listing it in the summary.
  absl::Status WriteUnlistedBlob(std::string_view bytes, pb::Blob& blob);

  // Appends the summary and makes the output durable.
  absl::StatusOr<pb::TaskResult> Commit();

 private:
  struct OutputObject {
    std::unique_ptr<ObjectWriter> writer;
    uint64_t size = 0;
  };

  absl::Status StreamUnlistedBlob(absl::FunctionRef<absl::Status(AppendFunction)> produce,
                                  pb::Blob& blob);
  absl::Status WriteDeferredMessages();

  pb::TaskInput input_;
  BlobSet blobs_;
  ObjectStore& store_;
  BlobReader reader_;
  std::map<pb::BlobKind, BlobDirectoryReader> directories_;
  std::string attempt_prefix_;
  std::map<std::string_view, OutputObject> outputs_;  // By name; see task_objects.h.
  std::multimap<std::pair<pb::BlobKind, uint32_t>, std::string> deferred_messages_;
  size_t deferred_bytes_ = 0;
  std::stop_token stop_token_;
  pb::TaskSummary summary_;
};

}  // namespace flashvec
