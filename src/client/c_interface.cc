// The functions that python/flashvec/_native.py calls through ctypes. Requests are serialized
// messages, so a new field needs no change here. Results arrive in a queue with
// an eventfd, so no thread of the client ever needs the interpreter's lock.
#include <sys/eventfd.h>

#include <deque>
#include <exception>
#include <memory>
#include <mutex>
#include <utility>

#include "client/client.h"
#include "rpc/security.h"
#include "util/file_descriptor.h"

namespace flashvec {

struct CompletionQueue {
  struct Entry {
    uint64_t tag = 0;
    // Of a write, only the error and the revision.
    SearchResult result;
    bool is_write = false;
    bool is_outcome_unknown = false;
    // Only of a successful get.
    std::vector<uint8_t> found;
    std::vector<float> vectors;
    uint32_t dimension = 0;
  };

  void PushEntry(Entry entry) {
    const std::lock_guard lock(mutex);
    entries.push_back(std::move(entry));
    if (entries.size() == 1) eventfd_write(event.get(), 1);
  }

  // Readable exactly while `entries` is not empty.
  FileDescriptor event;
  std::mutex mutex;
  std::deque<Entry> entries;
};

// Pending calls share the ownership.
using CompletionQueueHandle = std::shared_ptr<CompletionQueue>;

// Stays valid after FlashvecCloseClient. The caller therefore needs no lock of its own, on which a
// Python signal handler could deadlock.
struct ClientHandle {
  // Null once closed.
  std::unique_ptr<Client> client;
  std::mutex mutex;
};

struct Completion {
  uint64_t tag;
  int64_t code;
  const char* error_message;
  uint64_t result_count;
  const uint64_t* ids;
  const float* distances;
  uint64_t version;
  uint64_t epoch;
  uint64_t denylist_revision;
  uint64_t revision;
  const char* attributes;
  uint64_t attribute_byte_count;
  // Not 0 for a get, whose `result_count` is that of `found`.
  uint64_t dimension;
  const uint8_t* found;
  const float* vectors;
  uint64_t lists_scanned;
  uint64_t drive_reads;
  uint64_t drive_bytes_read;
  uint64_t node_count;
  bool is_retryable;
  bool has_signed_ids;
  bool is_below_target;
  bool is_write;
  bool is_outcome_unknown;
};

extern "C" {

// On failure, returns null and writes the message to `error`, which must be filled with zeros.
ClientHandle* FlashvecCreateClient(const char* const* addresses, size_t address_count,
                                   const char* token, const char* write_token,
                                   const char* tls_ca_file, bool allow_insecure,
                                   bool discover_nodes, char* error, size_t error_size) {
  // No node knows a shorter token, so one that requires a token answers UNAUTHENTICATED.
  if (std::string_view(token).size() < kMinTokenBytes) token = "";
  if (std::string_view(write_token).size() < kMinTokenBytes) write_token = "";
  try {
    return new ClientHandle{.client = std::make_unique<Client>(
                                ClientOptions{.addresses = {addresses, addresses + address_count},
                                              .token = token,
                                              .tls_ca_file = tls_ca_file,
                                              .allow_insecure = allow_insecure,
                                              .write_token = write_token,
                                              .discover_nodes = discover_nodes})};
  } catch (const std::exception& exception) {
    std::string_view(exception.what()).copy(error, error_size - 1);
    return nullptr;
  }
}

void FlashvecCloseClient(ClientHandle* handle) {
  const std::lock_guard lock(handle->mutex);
  handle->client.reset();
}

void FlashvecDestroyClient(ClientHandle* handle) { delete handle; }

bool FlashvecIsConnecting(ClientHandle* handle) {
  const std::lock_guard lock(handle->mutex);
  return handle->client != nullptr && handle->client->IsConnecting();
}

// Takes the ownership of `event_descriptor`, an eventfd.
CompletionQueueHandle* FlashvecCreateQueue(int event_descriptor) {
  return new CompletionQueueHandle(
      std::make_shared<CompletionQueue>(FileDescriptor(event_descriptor)));
}

void FlashvecDestroyQueue(CompletionQueueHandle* queue) { delete queue; }

// Returns false if the client is closed.
bool FlashvecStartSearch(ClientHandle* handle, const char* request, size_t request_size,
                         const CompletionQueueHandle* queue, uint64_t tag) {
  const std::lock_guard client_lock(handle->mutex);
  if (handle->client == nullptr) return false;
  handle->client->SearchSerialized(
      {request, request_size},
      [queue = *queue, tag](SearchResult result) { queue->PushEntry({tag, std::move(result)}); });
  return true;
}

// Likewise.
bool FlashvecStartGet(ClientHandle* handle, const char* request, size_t request_size,
                      const CompletionQueueHandle* queue, uint64_t tag) {
  const std::lock_guard client_lock(handle->mutex);
  if (handle->client == nullptr) return false;
  handle->client->GetSerialized({request, request_size}, [queue = *queue, tag](GetResult rows) {
    queue->PushEntry({.tag = tag,
                      .result = {.code = rows.code,
                                 .error_message = rows.error_message,
                                 .is_retryable = rows.is_retryable,
                                 .version = rows.version,
                                 .epoch = rows.epoch,
                                 .denylist_revision = rows.denylist_revision,
                                 .revision = rows.revision,
                                 .serialized_attributes = std::move(rows.serialized_attributes)},
                      .found = std::move(rows.found),
                      .vectors = std::move(rows.vectors),
                      .dimension = rows.dimension});
  });
  return true;
}

// Likewise.
bool FlashvecStartWrite(ClientHandle* handle, WriteOperation operation, const char* request,
                        size_t request_size, const float* vectors, size_t component_count,
                        const CompletionQueueHandle* queue, uint64_t tag) {
  const std::lock_guard client_lock(handle->mutex);
  if (handle->client == nullptr) return false;
  const auto push_result = [queue = *queue, tag](const WriteResult& result) {
    queue->PushEntry({.tag = tag,
                      .result = {.code = result.code,
                                 .error_message = result.error_message,
                                 .is_retryable = result.is_retryable,
                                 .revision = result.revision},
                      .is_write = true,
                      .is_outcome_unknown = result.is_outcome_unknown});
  };
  handle->client->WriteSerialized(operation, {request, request_size}, {vectors, component_count},
                                  push_result);
  return true;
}

// Describes the first entry, or returns false if there is none. The pointers in `completion` are
// valid until FlashvecPopCompletion.
bool FlashvecPeekCompletion(const CompletionQueueHandle* handle, Completion* completion) {
  CompletionQueue& queue = **handle;
  const std::lock_guard lock(queue.mutex);
  if (queue.entries.empty()) return false;
  const auto& [tag, result, is_write, is_outcome_unknown, found, vectors, dimension] =
      queue.entries.front();
  *completion = {.tag = tag,
                 .code = static_cast<int64_t>(result.code),
                 .error_message = result.error_message.c_str(),
                 .result_count = dimension > 0 ? found.size() : result.ids.size(),
                 .ids = result.ids.data(),
                 .distances = result.distances.data(),
                 .version = result.version,
                 .epoch = result.epoch,
                 .denylist_revision = result.denylist_revision,
                 .revision = result.revision,
                 .attributes = result.serialized_attributes.data(),
                 .attribute_byte_count = result.serialized_attributes.size(),
                 .dimension = dimension,
                 .found = found.data(),
                 .vectors = vectors.data(),
                 .lists_scanned = result.lists_scanned,
                 .drive_reads = result.drive_reads,
                 .drive_bytes_read = result.drive_bytes_read,
                 .node_count = result.node_count,
                 .is_retryable = result.is_retryable,
                 .has_signed_ids = result.has_signed_ids,
                 .is_below_target = result.is_below_target,
                 .is_write = is_write,
                 .is_outcome_unknown = is_outcome_unknown};
  return true;
}

// The queue must have an entry.
void FlashvecPopCompletion(const CompletionQueueHandle* handle) {
  CompletionQueue& queue = **handle;
  const std::lock_guard lock(queue.mutex);
  queue.entries.pop_front();
  eventfd_t event_count = 0;
  if (queue.entries.empty()) eventfd_read(queue.event.get(), &event_count);
}

}  // extern "C"

}  // namespace flashvec
