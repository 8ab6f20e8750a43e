// Makes a changing command take effect at most once for each request id.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {

// A log keeps this many requests of each command.
inline constexpr int kRequestLogCapacity = 1000;

// Distinguishes the commands that share a request type, as a suffix of the type's name.
std::string_view GetCommandSuffix(const v1::UpdateDenylistRequest& request);
std::string_view GetCommandSuffix(const v1::PublishRequest& request);
std::string_view GetCommandSuffix(const v1::DrainNodeRequest& request);
inline std::string_view GetCommandSuffix(const google::protobuf::Message&) { return ""; }

// What a pb::RequestLog holds of one request. A request without an id is never recorded.
class RequestKey {
 public:
  template <typename Request>
  explicit RequestKey(const Request& request)
      : type_name_(Request::descriptor()->name()),
        command_suffix_(GetCommandSuffix(request)),
        is_drop_(std::is_same_v<Request, v1::DropIndexRequest>),
        request_id_(request.request_id()),
        request_hash_(HashBytes(request.SerializeAsString(), HashBytes(type_name_))) {}

  const std::string& type_name() const { return type_name_; }
  const std::string& request_id() const { return request_id_; }
  // The key of pb::RequestLog::entries.
  std::string GetCommandName() const { return type_name_ + command_suffix_; }

  // Returns INVALID_ARGUMENT if the id is too long, or if `log` has it for another request or from
  // before a drop, which has undone its effect.
  absl::StatusOr<bool> IsRecorded(const pb::RequestLog& log) const;

  // Unless the request is in the `request_log` of `record`, calls `execute` and logs the request if
  // that succeeds. `execute` may assign to `record`, which invalidates references to its fields.
  template <typename Record>
  absl::Status ExecuteOnce(Record& record, absl::FunctionRef<absl::Status()> execute) const {
    ASSIGN_OR_RETURN(const bool is_recorded, IsRecorded(record.request_log()));
    if (is_recorded) return absl::OkStatus();
    RETURN_IF_ERROR(execute());
    if (is_drop_) record.mutable_request_log()->set_salt(record.request_log().salt() + 1);
    if (!request_id_.empty()) AppendToLog(*record.mutable_request_log());
    return absl::OkStatus();
  }

 private:
  uint64_t GetRequestHash(const pb::RequestLog& log) const {
    return request_hash_ + (is_drop_ ? 0 : log.salt());
  }
  void AppendToLog(pb::RequestLog& log) const;

  std::string type_name_;
  std::string command_suffix_;
  bool is_drop_;
  std::string request_id_;
  uint64_t request_hash_;
};

}  // namespace flashvec
