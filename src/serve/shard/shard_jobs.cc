#include "serve/shard/shard_jobs.h"

#include <optional>
#include <string>
#include <utility>

#include <absl/log/log.h>
#include <absl/strings/str_format.h>

#include "serve/calls/block_fetch.h"
#include "serve/shard/copy_region_job.h"
#include "serve/shard/list_loader.h"
#include "serve/state/local_shard.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Each scanner keeps the buffers of the largest query that it has seen.
constexpr size_t kMaxIdleScannerCount = 32;

class JobBase : public ShardJob, protected JobEnvironment {
 public:
  explicit JobBase(JobEnvironment environment) : JobEnvironment(std::move(environment)) {}

 protected:
  pb::ShardResponse& BeginResponse() {
    buffers.response.Clear();
    return buffers.response;
  }

  // Must be the caller's last action, because the job may be destroyed.
  void Finish(absl::Status status) { std::exchange(on_done, nullptr)(std::move(status)); }

  // From this node's shards or its cache. The block lives as long as the job.
  const GroupBlock* FindGroup(uint64_t group_id) {
    const GroupId id = GroupId::Unpack(group_id);
    const GroupBlock* block = scope.FindLocalGroup(id);
    return block != nullptr ? block : cached_groups_.FindGroup(id);
  }

 private:
  GroupCacheReader cached_groups_{context.group_cache, scope.data().list_set_id()};
};

class ScoreGroupsJob final : public JobBase {
 public:
  using JobBase::JobBase;

  void Start() override {
    const std::vector<uint64_t> missing_ids = CollectBlocks();
    absl::Status status;
    if (!missing_ids.empty()) {
      status = fetch_.emplace(context).Start(scope, BlockKind::kGroup, missing_ids,
                                             [this](auto blocks) { Finish(ScoreFetched(blocks)); });
      if (status.ok()) return;
    }
    if (status.ok()) Score();
    Finish(std::move(status));
  }

 private:
  // Returns the ids of the blocks that are missing.
  std::vector<uint64_t> CollectBlocks() {
    std::vector<uint64_t> missing_ids;
    blocks_.reserve(request.block_ids_size());
    for (const uint64_t id : request.block_ids()) {
      if (const GroupBlock* block = FindGroup(id)) {
        blocks_.push_back(block);
      } else {
        missing_ids.push_back(id);
      }
    }
    return missing_ids;
  }

  absl::Status AddCopy(std::string_view bytes) {
    ASSIGN_OR_RETURN(GroupBlock block, GroupBlock::Parse(scope.data().codec().dimension(), bytes));
    blocks_.push_back(copies_.emplace_back(std::make_unique<GroupBlock>(std::move(block))).get());
    return absl::OkStatus();
  }

  absl::Status ScoreFetched(const absl::StatusOr<const BlockFetch::Blocks*>& blocks) {
    RETURN_IF_ERROR(blocks.status());
    for (const std::string& bytes : **blocks) RETURN_IF_ERROR(AddCopy(bytes));
    Score();
    return absl::OkStatus();
  }

  void Score() {
    std::vector<ScoredList>& lists = buffers.scored_lists;
    ScoreGroups(scope.data().codec().metric(), request.query(), blocks_, request.limit(), lists);
    pb::ShardResponse& response = BeginResponse();
    for (const ScoredList& list : lists) {
      response.add_ids(list.id.Pack());
      response.add_distances(list.score);
      response.add_primary_counts(list.primary_count);
    }
  }

  std::vector<const GroupBlock*> blocks_;
  std::vector<std::unique_ptr<GroupBlock>> copies_;
  std::optional<BlockFetch> fetch_;
};

class ScanListsJob final : public JobBase, private ListConsumer {
 public:
  using JobBase::JobBase;

  ~ScanListsJob() override {
    if (scanner_ && buffers.idle_scanners.size() < kMaxIdleScannerCount) {
      buffers.idle_scanners.push_back(*std::move(scanner_));
    }
  }

  void Start() override {
    absl::Status status = Admit();
    if (status.ok()) status = loader_.Start(request.block_ids(), /*may_fetch=*/true);
    if (!status.ok()) return Finish(std::move(status));
    if (buffers.idle_scanners.empty()) buffers.idle_scanners.emplace_back();
    scanner_ = std::move(buffers.idle_scanners.back());
    buffers.idle_scanners.pop_back();
    scanner_->Reset(scope.data().codec(), request.query(), request.limit());
  }

 private:
  absl::Status Admit() {
    const TimePoint now = Clock::now();
    const Duration load = context.backlog.GetLoad(scope.priority, now);
    const Duration service_time = context.backlog.EstimateServiceTime(
        request.block_ids_size() * scope.data().codec().list_bytes());
    absl::Status status = CheckAdmission(load, service_time, scope.deadline - now);
    if (!status.ok()) context.counters.RecordEvent(Event::kShardRefusal);
    return status;
  }

  void ConsumeList(size_t /*index*/, std::string_view list, std::string_view next_data) override {
    scanner_->Scan(list, next_data);
  }

  void FinishLoading(absl::Status status) override {
    if (status.ok()) {
      ShardResult& result = buffers.scan_result;
      scanner_->Finish(result);
      pb::ShardResponse& response = BeginResponse();
      response.mutable_ids()->Assign(result.ids.begin(), result.ids.end());
      response.mutable_distances()->Assign(result.distances.begin(), result.distances.end());
      response.set_is_truncated(result.is_truncated);
      response.set_drive_reads(loader_.read_cost().read_count);
      response.set_drive_bytes_read(loader_.read_cost().byte_count);
      context.counters.RecordEvent(Event::kListScanned, request.block_ids_size());
    }
    Finish(std::move(status));
  }

  std::optional<ShardScanner> scanner_;
  ListLoader loader_{context, scope, *this};
};

class FetchGroupsJob final : public JobBase {
 public:
  using JobBase::JobBase;

  void Start() override {
    pb::ShardResponse& response = BeginResponse();
    for (const uint64_t id : request.block_ids()) {
      const GroupBlock* block = FindGroup(id);
      if (block == nullptr) {
        return Finish(absl::InvalidArgumentError(
            absl::StrFormat("group %#x is not in shard %d", id, scope.shard)));
      }
      response.add_blocks(block->Serialize());
    }
    Finish(absl::OkStatus());
  }
};

// Exempt from admission control, because a fetch is how other nodes relieve an overloaded one.
class FetchListsJob final : public JobBase, private ListConsumer {
 public:
  using JobBase::JobBase;

  void Start() override {
    const size_t byte_count = request.block_ids_size() * scope.data().codec().list_bytes();
    if (byte_count > kMaxFetchBytes) {
      return Finish(absl::InvalidArgumentError(
          absl::StrFormat("the fetch has %d bytes; the limit is %d", byte_count, kMaxFetchBytes)));
    }
    lists_.resize(request.block_ids_size());
    absl::Status status = loader_.Start(request.block_ids(), /*may_fetch=*/false);
    if (!status.ok()) Finish(std::move(status));
  }

 private:
  void ConsumeList(size_t index, std::string_view list, std::string_view /*next_data*/) override {
    lists_[index] = list;
  }

  void FinishLoading(absl::Status status) override {
    pb::ShardResponse& response = BeginResponse();
    for (std::string& list : lists_) response.add_blocks(std::move(list));
    Finish(std::move(status));
  }

  std::vector<std::string> lists_;
  ListLoader loader_{context, scope, *this};
};

}  // namespace

std::unique_ptr<ShardJob> CreateShardJob(pb::NodeMethod method, JobEnvironment environment) {
  switch (method) {
    case pb::NODE_METHOD_SCORE_GROUPS:
      return std::make_unique<ScoreGroupsJob>(std::move(environment));
    case pb::NODE_METHOD_SCAN_LISTS:
      return std::make_unique<ScanListsJob>(std::move(environment));
    case pb::NODE_METHOD_FETCH_GROUPS:
      return std::make_unique<FetchGroupsJob>(std::move(environment));
    case pb::NODE_METHOD_FETCH_LISTS:
      return std::make_unique<FetchListsJob>(std::move(environment));
    case pb::NODE_METHOD_COPY_REGION:
      return CreateCopyRegionJob(std::move(environment));
    default:
      LOG(FATAL) << "method " << method << " is not a shard method";
  }
}

}  // namespace flashvec
