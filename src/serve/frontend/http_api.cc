#include "serve/frontend/http_api.h"

#include <utility>

#include <absl/base/no_destructor.h>

#include "flashvec/internal/peer.pb.h"
#include "flashvec/v1/row_service.pb.h"
#include "flashvec/v1/write_service.pb.h"
#include "index/attributes/attribute_dictionary.h"
#include "serve/json/json_budget.h"
#include "serve/json/request_json.h"
#include "serve/json/response_json.h"
#include "serve/state/serving_view.h"
#include "serve/state/version_data.h"
#include "serve/threads/search_scheduler.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using ViewSource = std::function<std::shared_ptr<const ServingView>()>;

// Whether every loaded version of `index` that has `attribute` has it as a float, and one does.
bool IsFloatAttribute(const ServingView* view, std::string_view index, std::string_view attribute) {
  if (view == nullptr || !view->indexes.contains(index)) return false;
  bool is_float = false;
  for (const auto& [number, version] : view->indexes.at(index).versions) {
    for (const pb::AttributeColumn& column : version.data->manifest().codec().attributes()) {
      if (column.name() != attribute) continue;
      if (GetColumnType(column) != KeyType::kFloat) return false;
      is_float = true;
    }
  }
  return is_float;
}

JsonBudget& GetProcessJsonBudget() {
  static absl::NoDestructor<JsonBudget> budget;
  return *budget;
}

ConvertedRequest ConvertRequest(const v1::SearchRequest& request) {
  const Duration timeout = ComputeDeadline(request, TimePoint::max(), TimePoint()) - TimePoint();
  return {request.SerializeAsString(), timeout,
          GetPriority(request, timeout) == Priority::kInteractive};
}

ConvertedRequest ConvertRequest(const auto& request) {
  if (request.timeout_us() == 0) return {request.SerializeAsString()};
  const Duration timeout = std::chrono::microseconds(request.timeout_us());
  return {request.SerializeAsString(), timeout, timeout <= kMaxInteractiveTimeout};
}

template <typename Request>
HttpMethod CreateMethod(std::string name, pb::NodeMethod number, Role role,
                        const ViewSource& get_view) {
  const size_t max_value_count =
      role == Role::kWrite ? kMaxWriteJsonValueCount : kMaxQueryJsonValueCount;
  const auto convert_request = [max_value_count, get_view](
                                   std::string_view index,
                                   std::string_view json) -> absl::StatusOr<ConvertedRequest> {
    const auto is_float_attribute = [&](std::string_view attribute) {
      return IsFloatAttribute(get_view().get(), index, attribute);
    };
    ConvertedRequest converted;
    RETURN_IF_ERROR(GetProcessJsonBudget().RunParser(json, max_value_count, [&] {
      Request request;
      absl::Status status = ParseRequestJson(index, json, is_float_attribute, request);
      if (status.ok()) converted = ConvertRequest(request);
      return status;
    }));
    return converted;
  };
  return {std::move(name), static_cast<MethodNumber>(number), role, convert_request};
}

std::string FormatResponse(const google::protobuf::MessageLite& response) {
  return FormatResponseJson(static_cast<const google::protobuf::Message&>(response));
}

}  // namespace

std::shared_ptr<const HttpApi> CreateHttpApi(std::vector<HttpRoute> routes, HttpThreadPools& pools,
                                             const ViewSource& get_view) {
  std::vector<HttpMethod> methods = {
      CreateMethod<v1::SearchRequest>("search", pb::NODE_METHOD_SEARCH, Role::kQuery, get_view),
      CreateMethod<v1::GetRequest>("get", pb::NODE_METHOD_GET, Role::kQuery, get_view),
      CreateMethod<v1::WriteRequest>("upsert", pb::NODE_METHOD_UPSERT, Role::kWrite, get_view),
      CreateMethod<v1::WriteRequest>("update", pb::NODE_METHOD_UPDATE, Role::kWrite, get_view),
      CreateMethod<v1::WriteRequest>("delete", pb::NODE_METHOD_DELETE, Role::kWrite, get_view),
      CreateMethod<v1::GetRevisionRequest>("get_revision", pb::NODE_METHOD_GET_REVISION,
                                           Role::kQuery, get_view)};
  return std::make_shared<HttpApi>(std::move(methods), FormatResponse, std::move(routes), &pools);
}

}  // namespace flashvec
