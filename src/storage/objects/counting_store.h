#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/objects/object_store.h"

namespace flashvec {

struct StoreTraffic {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
};

// Forwards to another store and counts the range reads.
class CountingStore : public ObjectStore {
 public:
  explicit CountingStore(ObjectStore& store) : store_(store) {}

  // The traffic since the previous call.
  StoreTraffic TakeTraffic() { return {read_count_.exchange(0), read_bytes_.exchange(0)}; }

  absl::StatusOr<std::string> ReadRange(std::string_view key, uint64_t offset,
                                        uint64_t size) override {
    ++read_count_;
    read_bytes_ += size;
    return store_.ReadRange(key, offset, size);
  }
  absl::StatusOr<std::unique_ptr<ObjectWriter>> Create(std::string_view key) override {
    return store_.Create(key);
  }
  absl::StatusOr<std::string> Read(std::string_view key) override { return store_.Read(key); }
  absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
    return store_.WriteIfAbsent(key, bytes);
  }
  absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                    std::string_view after_key,
                                                    size_t max_count) override {
    return store_.ListAfter(prefix, after_key, max_count);
  }
  bool is_remote() const override { return store_.is_remote(); }
  uint64_t max_object_bytes() const override { return store_.max_object_bytes(); }
  absl::StatusOr<std::vector<ObjectInfo>> List(std::string_view prefix) override {
    return store_.List(prefix);
  }
  absl::Status Delete(std::string_view key) override { return store_.Delete(key); }
  absl::Status DeleteAll(std::string_view prefix) override { return store_.DeleteAll(prefix); }
  absl::StatusOr<InputFile> ResolveInput(std::string_view uri) override {
    return store_.ResolveInput(uri);
  }

 private:
  ObjectStore& store_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
};

}  // namespace flashvec
