#include "writelog/write_cost.h"

namespace flashvec {
namespace {

// Rounded up from the structures of VersionDelta: an entry of a hash table at its lowest load, and
// for an upsert also the row's header and its entries in the row index.
constexpr double kBytesPerId = 48;
constexpr double kBytesPerRow = 128;
// A float and its code.
constexpr double kBytesPerComponent = 5;

}  // namespace

WriteCost EstimateWriteCost(const pb::WriteRecord& record, bool ignores_vectors) {
  const double id_bytes = kBytesPerId * record.ids_size();
  const auto tuple_bytes = static_cast<double>(record.attribute_tuples().size());
  if (record.kind() == pb::WRITE_KIND_DELETE) return {id_bytes};
  if (record.kind() != pb::WRITE_KIND_UPSERT || ignores_vectors) {
    return {id_bytes * record.attribute_names_size() + tuple_bytes};
  }
  return {id_bytes, kBytesPerRow * record.ids_size() + kBytesPerComponent * record.vectors_size() +
                        tuple_bytes};
}

}  // namespace flashvec
