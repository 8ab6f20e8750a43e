#pragma once

#include <cstdint>

#include "flashvec/internal/log_service.pb.h"

namespace flashvec {

// A call to version 1 of the index "items" that deletes `row_count` ids from `first_id`.
inline pb::AppendRequest CreateDeleteCall(uint64_t id_hash, uint64_t first_id,
                                          uint64_t row_count = 1) {
  pb::AppendRequest call;
  call.set_index("items");
  call.set_version(1);
  call.set_timeout_us(120'000'000);
  call.set_id_hash(id_hash);
  call.set_content_hash(first_id);
  call.mutable_record()->set_kind(pb::WRITE_KIND_DELETE);
  for (uint64_t row = 0; row < row_count; ++row) call.mutable_record()->add_ids(first_id + row);
  return call;
}

}  // namespace flashvec
