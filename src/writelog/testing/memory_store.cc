#include "writelog/testing/memory_store.h"

#include <algorithm>

#include "util/status_macros.h"

namespace flashvec {

absl::Status MemoryStore::StartRequest() {
  ++request_count_;
  return is_available_ ? absl::OkStatus() : absl::UnavailableError("the store is down");
}

absl::StatusOr<std::unique_ptr<ObjectWriter>> MemoryStore::Create(std::string_view key) {
  class Writer final : public ObjectWriter {
   public:
    Writer(MemoryStore& store, std::string_view key) : store_(store), key_(key) {}

    absl::Status Append(std::string_view bytes) override {
      bytes_ += bytes;
      return absl::OkStatus();
    }
    absl::Status Commit() override {
      const std::lock_guard lock(store_.mutex_);
      store_.objects_[key_] = bytes_;
      return absl::OkStatus();
    }

   private:
    MemoryStore& store_;
    const std::string key_;
    std::string bytes_;
  };
  RETURN_IF_ERROR(StartRequest());
  return std::make_unique<Writer>(*this, key);
}

absl::Status MemoryStore::WriteIfAbsent(std::string_view key, std::string_view bytes) {
  RETURN_IF_ERROR(StartRequest());
  const std::lock_guard lock(mutex_);
  return objects_.emplace(key, bytes).second ? absl::OkStatus() : absl::AlreadyExistsError(key);
}

absl::StatusOr<std::string> MemoryStore::ReadRange(std::string_view key, uint64_t offset,
                                                   uint64_t size) {
  RETURN_IF_ERROR(StartRequest());
  const std::lock_guard lock(mutex_);
  const auto object = objects_.find(key);
  if (object == objects_.end()) return absl::NotFoundError(key);
  return object->second.substr(offset, size);
}

absl::StatusOr<std::vector<ObjectInfo>> MemoryStore::ListAfter(std::string_view prefix,
                                                               std::string_view after_key,
                                                               size_t max_count) {
  RETURN_IF_ERROR(StartRequest());
  const std::string directory = std::string(prefix) + "/";
  std::vector<ObjectInfo> infos;
  const std::lock_guard lock(mutex_);
  for (auto object = objects_.upper_bound(std::max<std::string_view>(directory, after_key));
       object != objects_.end() && object->first.starts_with(directory) && infos.size() < max_count;
       ++object) {
    infos.push_back({object->first, object->second.size()});
  }
  return infos;
}

absl::Status MemoryStore::Delete(std::string_view key) {
  RETURN_IF_ERROR(StartRequest());
  const std::lock_guard lock(mutex_);
  objects_.erase(std::string(key));
  return absl::OkStatus();
}

}  // namespace flashvec
