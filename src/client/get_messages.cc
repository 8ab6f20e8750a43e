#include "client/get_messages.h"

#include <string>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {

v1::GetRequest CreateGetRequest(const GetQuery& query) {
  v1::GetRequest request;
  request.set_index(query.index);
  request.mutable_ids()->Assign(query.ids.begin(), query.ids.end());
  request.set_model_tag(query.model_tag);
  request.set_version(query.version);
  request.set_min_epoch(query.min_epoch);
  request.set_min_revision(query.min_revision);
  return request;
}

absl::Status AppendPage(const v1::GetRequest& request, v1::GetResponse page,
                        v1::GetResponse& response) {
  if (page.found_size() > request.ids_size() || page.found().empty() != request.ids().empty() ||
      page.vectors_size() != int64_t{page.found_size()} * page.dimension() ||
      (!response.found().empty() && (page.dimension() != response.dimension() ||
                                     page.attributes_size() != response.attributes_size()))) {
    return absl::InternalError(absl::StrFormat(
        "a node returned %d rows, %d components and %d attributes for %d ids", page.found_size(),
        page.vectors_size(), page.attributes_size(), request.ids_size()));
  }
  if (response.found().empty()) {
    response = std::move(page);
    return absl::OkStatus();
  }
  if (page.denylist_revision() != response.denylist_revision()) {
    return absl::AbortedError("the denylist has changed between two responses");
  }
  response.mutable_found()->MergeFrom(page.found());
  response.mutable_vectors()->MergeFrom(page.vectors());
  for (int column = 0; column < page.attributes_size(); ++column) {
    v1::AttributeValues& values = *page.mutable_attributes(column);
    *response.mutable_attributes(column)->mutable_string_data() +=
        std::exchange(*values.mutable_string_data(), {});
    response.mutable_attributes(column)->MergeFrom(values);
  }
  return absl::OkStatus();
}

GetResult CreateGetResult(v1::GetResponse response) {
  v1::SearchResponse attributes;
  attributes.mutable_attributes()->Swap(response.mutable_attributes());
  return {.found = {response.found().begin(), response.found().end()},
          .dimension = response.dimension(),
          .vectors = {response.vectors().begin(), response.vectors().end()},
          .version = response.version(),
          .epoch = response.epoch(),
          .denylist_revision = response.denylist_revision(),
          .revision = response.revision(),
          .has_signed_ids = response.has_signed_ids(),
          .serialized_attributes = attributes.SerializeAsString()};
}

std::vector<AttributeArray> GetResult::DecodeAttributes() const {
  return SearchResult{.serialized_attributes = serialized_attributes}.DecodeAttributes();
}

}  // namespace flashvec
