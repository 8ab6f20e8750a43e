#include "writelog/request_identity.h"

#include "util/request_id.h"

namespace flashvec {

pb::AppendRequest CreateLookupRequest(pb::WriteKind kind, const v1::WriteRequest& request) {
  uint64_t hash = HashBytes(request.model_tag(), kind);
  for (const v1::AttributeValues& values : request.attributes()) {
    hash += HashBytes(values.SerializeAsString());
  }
  hash = HashArray(request.vectors(), HashArray(request.ids(), hash));

  pb::AppendRequest lookup;
  lookup.set_is_lookup(true);
  lookup.set_index(request.index());
  lookup.set_id_hash(HashBytes(request.request_id()));
  // A call without an id repeats no earlier one.
  lookup.set_id_unix_seconds(
      request.request_id().empty() ? INT64_MAX : ParseRequestIdTime(request.request_id()));
  lookup.set_encoding_hash(CombineHashes(hash, request.dimension()));
  return lookup;
}

}  // namespace flashvec
