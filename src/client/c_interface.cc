// The functions that python/flashvec/_native.py calls through ctypes. Requests are serialized
// v1::SearchRequest messages, so a new field needs no change here. Results arrive in a queue with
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
    SearchResult result;
  };

  // Counts the entries that were added since it was last read.
  FileDescriptor event;
  std::mutex mutex;
  std::deque<Entry> entries;
  // What the last Completion points into.
  Entry last_entry;
};

// Pending searches share the ownership.
using CompletionQueueHandle = std::shared_ptr<CompletionQueue>;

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
};

extern "C" {

// On failure, returns null and writes the message to `error`, which must be filled with zeros.
Client* FlashvecCreateClient(const char* const* addresses, size_t address_count, const char* token,
                             const char* tls_ca_file, bool allow_insecure, char* error,
                             size_t error_size) {
  // No node knows a shorter token, so one that requires a token answers UNAUTHENTICATED.
  if (std::string_view(token).size() < kMinTokenBytes) token = "";
  try {
    return new Client({.addresses = {addresses, addresses + address_count},
                       .token = token,
                       .tls_ca_file = tls_ca_file,
                       .allow_insecure = allow_insecure});
  } catch (const std::exception& exception) {
    std::string_view(exception.what()).copy(error, error_size - 1);
    return nullptr;
  }
}

void FlashvecDestroyClient(Client* client) { delete client; }

bool FlashvecIsConnecting(const Client* client) { return client->IsConnecting(); }

// Takes the ownership of `event_descriptor`, an eventfd.
CompletionQueueHandle* FlashvecCreateQueue(int event_descriptor) {
  return new CompletionQueueHandle(
      std::make_shared<CompletionQueue>(FileDescriptor(event_descriptor)));
}

void FlashvecDestroyQueue(CompletionQueueHandle* queue) { delete queue; }

void FlashvecStartSearch(Client* client, const char* request, size_t request_size,
                         const CompletionQueueHandle* queue, uint64_t tag) {
  client->SearchSerialized({request, request_size}, [queue = *queue, tag](SearchResult result) {
    {
      const std::lock_guard lock(queue->mutex);
      queue->entries.push_back({tag, std::move(result)});
    }
    eventfd_write(queue->event.get(), 1);
  });
}

// The queue must have an entry. The pointers in `completion` are valid until the next call.
void FlashvecPopCompletion(const CompletionQueueHandle* handle, Completion* completion) {
  CompletionQueue& queue = **handle;
  const std::lock_guard lock(queue.mutex);
  queue.last_entry = std::move(queue.entries.front());
  queue.entries.pop_front();
  const SearchResult& result = queue.last_entry.result;
  *completion = {.tag = queue.last_entry.tag,
                 .code = static_cast<int64_t>(result.code),
                 .error_message = result.error_message.c_str(),
                 .result_count = result.ids.size(),
                 .ids = result.ids.data(),
                 .distances = result.distances.data(),
                 .version = result.version,
                 .epoch = result.epoch,
                 .denylist_revision = result.denylist_revision};
}

}  // extern "C"

}  // namespace flashvec
