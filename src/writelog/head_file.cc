#include "writelog/head_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "storage/objects/durable_file_writer.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kSaveTimeout = std::chrono::seconds(1);

// The file is an array of these, which are overwritten in place, so that a sync needs no commit of
// the file system's journal. None crosses a sector, so a power failure tears none.
struct alignas(32) StoredSlot {
  uint64_t key = 0;
  uint64_t revision = 0;
  uint64_t checksum = 0;
  uint64_t padding = 0;
};

}  // namespace

HeadFile::HeadFile(std::filesystem::path path, const ObjectStore& store)
    : path_(std::move(path)),
      store_(store),
      timeout_thread_(kSaveTimeout / 4, [this] { RunCallbacks(Clock::now() - kSaveTimeout); }) {}

uint64_t HeadFile::GetKey(std::string_view index) const {
  return HashBytes(index, store_.required_cluster_id());
}

absl::Status HeadFile::OpenFile() {
  if (file_) return absl::OkStatus();
  if (::access(path_.c_str(), F_OK) != 0) RETURN_IF_ERROR(WriteDurableFile(path_, ""));
  FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return absl::ErrnoToStatus(errno, "open");
  std::map<uint64_t, Slot> slots;
  StoredSlot stored;
  for (; ::read(file.get(), &stored, sizeof(stored)) == sizeof(stored); ++slot_count_) {
    if (stored.checksum != CombineHashes(stored.key, stored.revision)) continue;
    slots[stored.key] = {slot_count_, std::max(slots[stored.key].revision, stored.revision)};
  }
  file_.emplace(std::move(file));
  const std::lock_guard lock(mutex_);
  slots_ = std::move(slots);
  is_loaded_ = true;
  return absl::OkStatus();
}

uint64_t HeadFile::FindHead(std::string_view index) {
  std::unique_lock lock(mutex_);
  if (!is_loaded_) {
    lock.unlock();
    const std::lock_guard file_lock(file_mutex_);
    OpenFile().IgnoreError();
    lock.lock();
  }
  const auto slot = slots_.find(GetKey(index));
  return slot == slots_.end() ? 0 : slot->second.revision;
}

void HeadFile::SaveHead(std::string_view index, uint64_t revision, std::function<void()> on_done) {
  const std::lock_guard lock(mutex_);
  if (pending_revisions_.empty()) save_thread_.PostTask([this] { SavePendingHeads(); });
  uint64_t& pending_revision = pending_revisions_[GetKey(index)];
  pending_revision = std::max(pending_revision, revision);
  pending_calls_.push_back({Clock::now(), std::move(on_done)});
}

absl::Status HeadFile::WriteHeads(const std::map<uint64_t, uint64_t>& revisions) {
  RETURN_IF_ERROR(OpenFile());
  bool has_changed = false;
  for (const auto& [key, revision] : revisions) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_new] = slots_.try_emplace(key, Slot{slot_count_});
    slot_count_ += is_new ? 1 : 0;
    if (revision <= entry->second.revision) continue;
    entry->second.revision = revision;
    const auto offset = static_cast<off_t>(entry->second.index * sizeof(StoredSlot));
    lock.unlock();
    const StoredSlot stored = {key, revision, CombineHashes(key, revision)};
    if (::pwrite(file_->get(), &stored, sizeof(stored), offset) < 0) {
      return absl::ErrnoToStatus(errno, "write");
    }
    has_changed = true;
  }
  if (has_changed && ::fdatasync(file_->get()) != 0) return absl::ErrnoToStatus(errno, "sync");
  return absl::OkStatus();
}

void HeadFile::SavePendingHeads() {
  std::unique_lock lock(mutex_);
  const TimePoint start_time = Clock::now();
  const std::map<uint64_t, uint64_t> revisions = std::exchange(pending_revisions_, {});
  lock.unlock();
  {
    const std::lock_guard file_lock(file_mutex_);
    const absl::Status status = WriteHeads(revisions);
    if (!std::exchange(has_failed_, !status.ok()) && has_failed_) {
      spdlog::warn("cannot save {}: {}", path_.string(), status.message());
    }
  }
  RunCallbacks(start_time);
}

void HeadFile::RunCallbacks(TimePoint time) {
  const std::lock_guard callback_lock(callback_mutex_);
  std::vector<std::function<void()>> callbacks;
  std::unique_lock lock(mutex_);
  for (; !pending_calls_.empty() && pending_calls_.front().start_time <= time;
       pending_calls_.pop_front()) {
    callbacks.push_back(std::move(pending_calls_.front().on_done));
  }
  lock.unlock();
  for (const auto& on_done : callbacks) on_done();
}

}  // namespace flashvec
