#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "storage/objects/object_store.h"

namespace flashvec {

// The operations that a write log uses, in RAM. The others are UNIMPLEMENTED.
class MemoryStore : public ObjectStore {
 public:
  absl::StatusOr<std::unique_ptr<ObjectWriter>> Create(std::string_view key) override;
  absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override;
  absl::StatusOr<std::string> ReadRange(std::string_view key, uint64_t offset,
                                        uint64_t size) override;
  absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                    std::string_view after_key,
                                                    size_t max_count) override;
  absl::Status Delete(std::string_view key) override;

  absl::StatusOr<std::string> Read(std::string_view key) override {
    return ReadRange(key, 0, UINT64_MAX);
  }
  absl::StatusOr<std::vector<ObjectInfo>> List(std::string_view prefix) override {
    return ListAfter(prefix, "", SIZE_MAX);
  }
  absl::Status DeleteAll(std::string_view prefix) override {
    return absl::UnimplementedError(prefix);
  }
  absl::StatusOr<InputFile> ResolveInput(std::string_view uri) override {
    return absl::UnimplementedError(uri);
  }

  void set_available(bool is_available) { is_available_ = is_available; }
  uint64_t request_count() const { return request_count_; }

 private:
  absl::Status StartRequest();

  std::atomic<bool> is_available_ = true;
  std::atomic<uint64_t> request_count_ = 0;
  std::mutex mutex_;
  std::map<std::string, std::string, std::less<>> objects_;
};

}  // namespace flashvec
