#include "writelog/testing/log_simulation.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <semaphore>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "util/random.h"
#include "util/status_macros.h"
#include "writelog/log_cursor.h"
#include "writelog/log_writer.h"
#include "writelog/testing/delete_call.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

using enum PlantedLogBug;

constexpr uint64_t kStepCount = 3000;
constexpr uint64_t kMaxDelaySteps = 400;
constexpr std::string_view kIndex = "items";

bool IsSegmentKey(std::string_view key) { return absl::StrContains(key, "/segments"); }
bool IsMarkerKey(std::string_view key) { return absl::StrContains(key, "/start"); }
absl::Status CreateInjectedError() { return absl::UnavailableError("injected fault"); }

// A call deletes one id. Those of the ids 2n and 2n + 1 have the same request id.
uint64_t GetRequestId(uint64_t deleted_id) { return deleted_id / 2; }

class Simulation {
 public:
  Simulation(uint64_t seed, PlantedLogBug bug) : random_(seed), bug_(bug) {}

  LogSimulationResult Run() {
    const StoredLog log(objects_, kIndex);
    ExpectNoDamage(log.CreateLog());
    for (const auto role : {&Simulation::RunLeader, &Simulation::RunLeader, &Simulation::RunLeader,
                            &Simulation::RunTrimmer, &Simulation::RunTrimmer,
                            &Simulation::RunReader, &Simulation::RunReader}) {
      processes_.emplace_back(*this, role);
    }
    for (; step_ < kStepCount && result_.violation.empty(); ++step_) {
      while (!delayed_requests_.empty() && delayed_requests_.begin()->first <= step_) {
        delayed_requests_.extract(delayed_requests_.begin()).mapped()().IgnoreError();
      }
      if (DrawEvent(0.002)) outage_end_step_ = step_ + random_.NextBelow(50);
      Process& process = processes_[random_.NextBelow(processes_.size())];
      if (process.resume_step > step_) continue;
      RunStep(process);
      if (DrawEvent(0.02)) process.resume_step = step_ + random_.NextBelow(kMaxDelaySteps);
    }
    is_finished_ = true;
    for (Process& process : processes_) RunStep(process);
    LogWriter writer(log, ++term_);
    pb::AppendRequest call = CreateDeleteCall(0, next_id_);
    Expect(writer.AppendCalls({&call, 1}).front().value_or(0) == committed_end_.revision + 1,
           "a write fails without any fault");
    return result_;
  }

 private:
  // A thread, and its view of the store.
  class Process final : public MemoryStore {
   public:
    using Role = void (Simulation::*)(const StoredLog&);

    Process(Simulation& simulation, Role role)
        : simulation_(simulation), role_(role), thread_([this] {
            may_run.acquire();
            while (!simulation_.is_finished_) (simulation_.*role_)(StoredLog(*this, kIndex));
            simulation_.has_yielded_.release();
          }) {}

    absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
      absl::Status status = SendRequest([this, key = std::string(key), bytes = std::string(bytes)] {
        return simulation_.CreateObject(key, bytes);
      });
      const PlantedLogBug bug = IsSegmentKey(key) ? simulation_.bug_ : kNone;
      if (bug == (absl::IsAlreadyExists(status) ? kConflictIsSuccess : kTimeoutIsSuccess)) {
        return {};
      }
      has_just_written_ = status.ok() && IsSegmentKey(key);
      return status;
    }

    absl::Status Delete(std::string_view key) override {
      return SendRequest(
          [this, key = std::string(key)] { return simulation_.objects_.Delete(key); });
    }

    absl::StatusOr<std::string> ReadRange(std::string_view key, uint64_t offset,
                                          uint64_t size) override {
      has_just_read_records_ = IsSegmentKey(key) && size > kSegmentHeaderBytes;
      return SendRequest([=, this, key = std::string(key)] {
        return simulation_.objects_.ReadRange(key, offset, size);
      });
    }

    absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                      std::string_view after_key,
                                                      size_t max_count) override {
      auto infos = SendRequest(
          [=, this] { return simulation_.objects_.ListAfter(prefix, after_key, max_count); });
      const PlantedLogBug bug = simulation_.bug_;
      if (bug == kOutageIsEndOfLog && !infos.ok() && IsSegmentKey(prefix) && after_key.empty()) {
        return std::vector<ObjectInfo>();
      }
      const bool follows_write = std::exchange(has_just_written_, false);
      const bool follows_read = std::exchange(has_just_read_records_, false);
      if (IsMarkerKey(prefix) &&
          ((bug == kWriterIgnoresTrimming && follows_write) ||
           (bug == kReaderIgnoresTrimming && role_ == &Simulation::RunReader && follows_read))) {
        return std::vector<ObjectInfo>{{absl::StrCat(prefix, "/ffffffffffffffff")}};
      }
      return infos;
    }

    uint64_t resume_step = 0;
    std::binary_semaphore may_run{0};

   private:
    void Yield() {
      if (simulation_.is_finished_) return;
      simulation_.has_yielded_.release();
      may_run.acquire();
    }

    template <typename Request>
    std::invoke_result_t<Request> SendRequest(const Request& request) {
      Yield();
      if (simulation_.step_ < simulation_.outage_end_step_) return CreateInjectedError();
      if constexpr (std::is_same_v<decltype(request()), absl::Status>) {
        if (simulation_.DrawEvent(0.05)) {
          simulation_.delayed_requests_.emplace(
              simulation_.step_ + simulation_.random_.NextBelow(kMaxDelaySteps), request);
          return CreateInjectedError();
        }
        // The S3 client repeats a request whose response it has lost.
        if (simulation_.DrawEvent(0.05)) request().IgnoreError();
      }
      auto result = request();
      Yield();
      if (simulation_.DrawEvent(0.02)) return CreateInjectedError();
      return result;
    }

    Simulation& simulation_;
    const Role role_;
    bool has_just_written_ = false;
    bool has_just_read_records_ = false;
    std::jthread thread_;
  };

  bool DrawEvent(double probability) { return random_.NextUniform() < probability; }

  void RunStep(Process& process) {
    process.may_run.release();
    has_yielded_.acquire();
  }

  void Expect(bool condition, std::string_view violation) {
    if (!condition && result_.violation.empty()) result_.violation = violation;
  }

  void ExpectNoDamage(const absl::Status& status) {
    Expect(status.ok() || absl::IsUnavailable(status) || absl::IsOutOfRange(status),
           status.ToString());
  }

  // The oracle: the first segment with each key is the committed one.
  absl::Status CreateObject(const std::string& key, std::string bytes) {
    if (bug_ == kUnconditionalWrite && IsSegmentKey(key)) RETURN_IF_ERROR(objects_.Delete(key));
    if (bug_ == kTrimmingForgetsRequests && IsMarkerKey(key)) {
      ASSIGN_OR_RETURN(Segment marker, DecodeSegment(bytes));
      marker.message.clear_requests();
      bytes = EncodeSegment(marker.message).bytes;
    }
    RETURN_IF_ERROR(objects_.WriteIfAbsent(key, bytes));
    if (!IsSegmentKey(key)) return absl::OkStatus();
    if (!created_keys_.insert(key).second) {
      ++result_.recreated_key_count;
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const Segment segment, DecodeSegment(bytes));
    Expect(segment.GetBegin() == std::exchange(committed_end_, segment.end), "the log has forked");
    Expect(std::exchange(committed_term_, segment.message.term()) <= segment.message.term(),
           "a deposed leader has written after its successor");
    for (const pb::WriteRecord& record : segment.message.records()) {
      committed_ids_.push_back(record.ids(0));
      Expect(ids_by_request_.try_emplace(GetRequestId(record.ids(0)), record.ids(0)).second,
             "a request id is committed twice");
    }
    return absl::OkStatus();
  }

  bool IsCommitted(uint64_t revision, uint64_t id) const {
    return revision - 1 < committed_ids_.size() && committed_ids_[revision - 1] == id;
  }

  // A new call, a repetition, or the reuse of a request id for other contents.
  uint64_t DrawId() {
    if (next_id_ == 0 || DrawEvent(0.6)) return std::exchange(next_id_, next_id_ + 2);
    const uint64_t age =
        random_.NextBelow(std::min<uint64_t>(next_id_ / 2, DrawEvent(0.5) ? 8 : 200));
    return next_id_ - 2 * (age + 1) + (DrawEvent(0.1) ? 1 : 0);
  }

  void AppendIds(LogWriter& writer, uint64_t term, const std::vector<uint64_t>& ids,
                 const absl::Status& refusal = {}) {
    std::vector<pb::AppendRequest> calls;
    std::vector<bool> was_committed;
    for (const uint64_t id : ids) {
      const uint64_t salt = bug_ == kNewLeaderForgetsRequests ? term : 0;
      calls.push_back(CreateDeleteCall(CombineHashes(GetRequestId(id), salt), id));
      was_committed.push_back(ids_by_request_.contains(GetRequestId(id)));
    }
    const auto revisions = writer.AppendCalls(calls, refusal);
    for (size_t i = 0; i < ids.size(); ++i) {
      if (revisions[i].ok()) {
        Expect(IsCommitted(*revisions[i], ids[i]),
               absl::StrCat("the log lacks the acknowledged id ", ids[i], " at revision ",
                            *revisions[i]));
        acknowledged_revision_ = std::max(acknowledged_revision_, *revisions[i]);
        ++result_.acknowledged_count;
        if (was_committed[i]) ++result_.repeated_count;
      } else if (absl::IsInvalidArgument(revisions[i].status())) {
        const auto committed = ids_by_request_.find(GetRequestId(ids[i]));
        Expect(committed != ids_by_request_.end() && committed->second != ids[i],
               "a request id is refused that no other call has used");
      } else if (revisions[i].status() == refusal) {
        Expect(!was_committed[i], "a committed write is reported as refused");
      } else {
        ExpectNoDamage(revisions[i].status());
      }
    }
  }

  void RunLeader(const StoredLog& log) {
    const uint64_t term = ++term_;
    LogWriter writer(log, term);
    do {
      std::vector<uint64_t> ids(1 + random_.NextBelow(4));
      for (uint64_t& id : ids) id = DrawId();
      AppendIds(writer, term, ids,
                DrawEvent(0.1) ? absl::ResourceExhaustedError("full") : absl::OkStatus());
    } while (!is_finished_ && DrawEvent(0.9));
  }

  void RunTrimmer(const StoredLog& log) {
    const uint64_t head = committed_end_.revision;
    ExpectNoDamage(TrimLog(log, head - std::min(head, random_.NextBelow(retained_count_))));
  }

  void RunReader(const StoredLog& log) {
    const uint64_t committed = committed_end_.revision;
    LogCursor cursor(committed - std::min(committed, random_.NextBelow(retained_count_)));
    absl::Status status;
    do {
      status = ReadToHead(log, cursor);
      ExpectNoDamage(status);
    } while (!is_finished_ && !absl::IsOutOfRange(status) && DrawEvent(0.95));
  }

  absl::Status ReadToHead(const StoredLog& log, LogCursor& cursor) {
    const uint64_t acknowledged_revision = acknowledged_revision_;
    ASSIGN_OR_RETURN(const LogHead head, log.ReadHead());
    Expect(head.end.revision >= acknowledged_revision, "the head lacks an acknowledged write");
    Expect(head.end.revision <= committed_end_.revision, "the head is not committed");
    while (cursor.revision() < head.end.revision) {
      ASSIGN_OR_RETURN(const auto segments, cursor.ReadNextSegments(log, head.end.revision));
      for (const Segment& segment : segments) {
        uint64_t revision = cursor.revision();
        ASSIGN_OR_RETURN(const auto records, cursor.Advance(segment));
        for (const pb::WriteRecord* record : records) {
          ++revision;
          Expect(record->revision() == revision && IsCommitted(revision, record->ids(0)),
                 "a reader has received another record than the next committed one");
          ++result_.delivered_count;
        }
      }
    }
    return absl::OkStatus();
  }

  Random random_;
  const PlantedLogBug bug_;
  // Trimming leaves up to this many revisions.
  const uint64_t retained_count_ = uint64_t{1} << random_.NextBelow(12);
  LogSimulationResult result_;

  uint64_t step_ = 0;
  uint64_t outage_end_step_ = 0;
  bool is_finished_ = false;
  MemoryStore objects_;
  // By the step at which they take effect.
  std::multimap<uint64_t, std::function<absl::Status()>> delayed_requests_;
  uint64_t term_ = 0;
  uint64_t next_id_ = 0;

  std::set<std::string> created_keys_;
  LogPosition committed_end_;
  uint64_t committed_term_ = 0;
  // By revision minus 1.
  std::vector<uint64_t> committed_ids_;
  std::map<uint64_t, uint64_t> ids_by_request_;
  uint64_t acknowledged_revision_ = 0;

  std::binary_semaphore has_yielded_{0};
  std::deque<Process> processes_;
};

}  // namespace

LogSimulationResult RunLogSimulation(uint64_t seed, PlantedLogBug bug) {
  return Simulation(seed, bug).Run();
}

}  // namespace flashvec
