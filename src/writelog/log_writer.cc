#include "writelog/log_writer.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "rpc/outcome.h"
#include "util/request_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr int kMaxCommitAttempts = 4;

pb::LogSegment CreateSegmentAfter(LogPosition position, uint64_t term) {
  pb::LogSegment segment;
  segment.set_previous_revision(position.revision);
  segment.set_previous_checksum(position.checksum);
  segment.set_term(term);
  return segment;
}

}  // namespace

int64_t GetUnixSeconds() { return absl::ToUnixSeconds(absl::Now()); }

absl::Status LogWriter::RefreshHead() {
  ASSIGN_OR_RETURN(const LogHead stored, log_.ReadHead());
  if (is_loaded_ && stored.end == head_) return absl::OkStatus();
  is_loaded_ = false;
  if (stored.end.revision <= head_.revision && stored.end != head_) {
    return absl::DataLossError(absl::StrCat("the write log of index ", log_.index(),
                                            " has lost the segment of revision ", head_.revision));
  }
  head_ = stored.end;
  newest_segment_.clear();
  ASSIGN_OR_RETURN(const uint64_t term,
                   history_.LoadEntries(log_, head_.revision, get_unix_seconds_()));
  if (term > term_) {
    return absl::UnavailableError(absl::StrCat("the write log of index ", log_.index(),
                                               " has a leader of the later term ", term));
  }
  is_loaded_ = true;
  return absl::OkStatus();
}

absl::Status LogWriter::CommitAtHead(absl::FunctionRef<absl::Status()> commit) {
  if (!has_checked_store_) RETURN_IF_ERROR(log_.CheckConditionalWrites());
  has_checked_store_ = true;
  if (is_loaded_) {
    ASSIGN_OR_RETURN(const bool is_restored, history_.IsSkippedSegmentRestored(log_));
    is_loaded_ = !is_restored;
  }
  for (int attempt = 0; attempt < kMaxCommitAttempts; ++attempt) {
    if (!is_loaded_ || attempt > 0) RETURN_IF_ERROR(RefreshHead());
    if (absl::Status status = commit(); !absl::IsAlreadyExists(status)) return status;
  }
  return absl::UnavailableError(
      absl::StrCat("another controller is writing to the log of index ", log_.index()));
}

absl::Status LogWriter::CommitSegment(pb::LogSegment& segment,
                                      std::span<const RequestEntry> entries) {
  history_.StoreEntries(entries, segment);
  EncodedSegment encoded = EncodeSegment(segment);
  ++commit_attempt_count_;
  RETURN_IF_ERROR(log_.CreateSegment(head_.revision, encoded.bytes));
  head_ = encoded.end;
  newest_segment_ = std::move(encoded.bytes);
  for (const RequestEntry& entry : entries) history_.AddEntry(entry);
  return absl::OkStatus();
}

absl::Status LogWriter::CommitCalls(std::span<pb::AppendRequest> calls, const absl::Status& refusal,
                                    std::span<absl::StatusOr<uint64_t>> results) {
  const int64_t unix_seconds = get_unix_seconds_();
  history_.EraseExpiredEntries(unix_seconds, replaced_revision_);
  const auto admit_call = [&](const pb::AppendRequest& call) -> absl::Status {
    if (history_.FindEntry(call.id_hash()) != nullptr) return absl::OkStatus();
    RETURN_IF_ERROR(history_.AdmitCall(call));
    return call.is_lookup() ? absl::NotFoundError("no write has this request_id") : refusal;
  };
  // A refusal states that the call has no effect, but an earlier attempt may have committed it.
  if (!std::ranges::all_of(calls, &absl::Status::ok, admit_call)) RETURN_IF_ERROR(RefreshHead());
  pb::LogSegment segment = CreateSegmentAfter(head_, term_);
  std::vector<RequestEntry> entries;
  absl::flat_hash_map<uint64_t, size_t> entry_indices;
  std::vector<pb::WriteRecord*> record_sources;
  for (size_t i = 0; i < calls.size(); ++i) {
    pb::AppendRequest& call = calls[i];
    if (const absl::Status status = admit_call(call); !status.ok()) {
      results[i] = status;
      continue;
    }
    const RequestEntry* entry = history_.FindEntry(call.id_hash());
    if (entry == nullptr) {
      const auto [index, is_new] = entry_indices.try_emplace(call.id_hash(), entries.size());
      if (is_new) {
        // A wrong clock must not make damage refuse all ids for longer than this.
        history_.AddIdTime(
            std::min(call.id_unix_seconds(), unix_seconds + kMaxClockOffset.count()));
        entries.push_back({head_.revision + entries.size() + 1, call.id_hash(), call.content_hash(),
                           call.encoding_hash(), unix_seconds});
        call.mutable_record()->set_revision(entries.back().revision);
        segment.add_records()->Swap(record_sources.emplace_back(call.mutable_record()));
      }
      entry = &entries[index->second];
    }
    results[i] = entry->revision;
    if (!entry->HasContentsOf(call)) {
      results[i] = absl::InvalidArgumentError(
          absl::StrCat("request_id was already used for a write with other contents, at revision ",
                       entry->revision));
    }
  }
  if (entries.empty()) return absl::OkStatus();
  absl::Status status = CommitSegment(segment, entries);
  for (int i = 0; i < segment.records_size(); ++i) {
    segment.mutable_records(i)->Swap(record_sources[i]);
  }
  return status;
}

std::vector<absl::StatusOr<uint64_t>> LogWriter::AppendCalls(std::span<pb::AppendRequest> calls,
                                                             const absl::Status& refusal) {
  std::vector<absl::StatusOr<uint64_t>> results(calls.size());
  const uint64_t earlier_attempt_count = commit_attempt_count_;
  absl::Status status = CommitAtHead([&] { return CommitCalls(calls, refusal, results); });
  if (commit_attempt_count_ > earlier_attempt_count) status = MarkOutcomeUnknown(status);
  if (!status.ok()) std::ranges::fill(results, status);
  return results;
}

absl::Status LogWriter::CommitEmptyRecord(uint64_t revision) {
  if (revision <= head_.revision) return absl::OkStatus();
  pb::LogSegment segment = CreateSegmentAfter(head_, term_);
  segment.add_records()->set_revision(revision);
  return CommitSegment(segment, {});
}

absl::Status LogWriter::AdvanceRevision(uint64_t revision) {
  if (revision <= head_.revision) return absl::OkStatus();
  return CommitAtHead([&] { return CommitEmptyRecord(revision); });
}

absl::Status LogWriter::DiscardRecords(uint64_t restart_revision) {
  const absl::Status status = CommitAtHead([&] { return CommitEmptyRecord(head_.revision + 1); });
  if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
  is_loaded_ = false;
  const LogPosition start =
      status.ok() ? head_ : LogPosition{std::max(restart_revision, head_.revision + 1)};
  pb::LogSegment marker = CreateSegmentAfter(start, term_);
  history_.MarkEntriesAsDropped();
  history_.StoreEntries({}, marker);
  RETURN_IF_ERROR(log_.CreateStartMarker(marker));
  return RefreshHead();
}

absl::Status TrimLog(const StoredLog& log, uint64_t revision) {
  ASSIGN_OR_RETURN(const LogHead head, log.ReadHead());
  LogPosition start = {head.start_revision};
  if (revision >= head.end.revision) {
    start = head.end;
  } else if (revision > head.start_revision) {
    ASSIGN_OR_RETURN(const auto retained, log.ListSegments(revision, 1));
    if (!retained.empty() && retained.front().previous_revision > head.start_revision) {
      ASSIGN_OR_RETURN(const std::vector<Segment> segments, log.ReadSegments(retained));
      start = segments.front().GetBegin();
    }
  }
  if (start.revision > head.start_revision) {
    RequestHistory history;
    const absl::StatusOr<uint64_t> term =
        history.LoadEntries(log, start.revision, GetUnixSeconds());
    // Trimming is how a damaged segment leaves the log.
    if (absl::IsDataLoss(term.status())) {
      spdlog::warn("trimming discards request ids: {}", term.status().message());
    } else {
      RETURN_IF_ERROR(term.status());
    }
    pb::LogSegment marker = CreateSegmentAfter(start, term.value_or(0));
    history.StoreEntries({}, marker);
    // The log may have filled the store.
    if (absl::Status status = log.CreateStartMarker(marker); !status.ok()) {
      if (!log.TruncateSegmentsBelow(start.revision).ok()) return status;
      RETURN_IF_ERROR(log.CreateStartMarker(marker));
    }
  }
  return log.DeleteTrimmedObjects();
}

}  // namespace flashvec
